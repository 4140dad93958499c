package io.rondo.server.health;

import static java.util.Objects.requireNonNull;

import io.rondo.membership.Membership;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.api.Health;
import io.rondo.protocol.api.HealthAssessment;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.metrics.LoopMetrics;
import io.rondo.server.routing.EngineGroup;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Combines the assessments of a node's engines with the node's load. */
final class HealthSampler {

    /** Null in a JVM that only interprets. */
    private static final @Nullable CompilationMXBean COMPILER = ManagementFactory.getCompilationMXBean();

    private static final double SMOOTHING_MICROS = 300_000;
    private static final int DELAY_SAMPLE_COUNT = 8;
    private static final long LOOP_TIMEOUT_MILLIS = 200;

    /** The smoothed increase of a counter in each second. */
    private static final class Rate {
        long lastTotal;
        double perSecond;

        void update(long total, long elapsedMicros) {
            double weight = 1 - Math.exp(-elapsedMicros / SMOOTHING_MICROS);
            perSecond += weight * ((total - lastTotal) * 1e6 / elapsedMicros - perSecond);
            lastTotal = total;
        }
    }

    private final EngineGroup engines;
    private final List<LoopMetrics> metrics;
    private final Membership membership;
    private final Rate requests = new Rate();
    private final Rate requestMicros = new Rate();
    private final Rate cpuNanos = new Rate();
    private final Rate compilerMillis = new Rate();
    private final AtomicLongArray loopCpuNanos;

    /** The last query of each loop. */
    private final List<CompletableFuture<HealthAssessment>> queries;

    private long meanDelayMicros;
    private long lastSampleMicros = EventLoop.getMonotonicMicros();

    HealthSampler(EngineGroup engines, List<LoopMetrics> metrics, Membership membership) {
        this.engines = engines;
        this.metrics = metrics;
        this.membership = membership;
        loopCpuNanos = new AtomicLongArray(metrics.size());
        queries = new ArrayList<>(Collections.nCopies(
                metrics.size(),
                CompletableFuture.completedFuture(
                        new HealthAssessment(Health.UNKNOWN, false, false, ClientLoad.NOT_SERVING))));
    }

    /** Sleeps for {@code intervalMicros}, and then blocks until every loop has responded, or some have and the others are late. */
    HealthSample takeSample(long intervalMicros, boolean isServing) {
        long dueMicros = EventLoop.getMonotonicMicros() + intervalMicros;
        LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(intervalMicros));
        List<HealthAssessment> assessments = assessEngines(getLoad(isServing));
        long elapsedMicros = Math.max(1, EventLoop.getMonotonicMicros() - lastSampleMicros);
        lastSampleMicros += elapsedMicros;
        long delayMicros = Math.max(0, lastSampleMicros - dueMicros);
        meanDelayMicros += (delayMicros - meanDelayMicros) / DELAY_SAMPLE_COUNT;
        requests.update(metrics.stream().mapToLong(LoopMetrics::getRequestCount).sum(), elapsedMicros);
        requestMicros.update(
                metrics.stream().mapToLong(LoopMetrics::getRequestMicros).sum(), elapsedMicros);
        cpuNanos.update(
                IntStream.range(0, metrics.size()).mapToLong(loopCpuNanos::get).sum(), elapsedMicros);
        compilerMillis.update(COMPILER == null ? 0 : COMPILER.getTotalCompilationTime(), elapsedMicros);
        ClientAlternatives alternatives = ClientAlternatives.find(
                requireNonNull(membership.getState()).nodes(),
                membership.getHostId(),
                nodeId -> membership.getHealth(nodeId).isUp());
        return new HealthSample(
                elapsedMicros,
                delayMicros,
                alternatives.filterHealth(combineHealth(assessments)),
                assessments.stream().anyMatch(HealthAssessment::isCatchingUp),
                assessments.stream().allMatch(HealthAssessment::hasAllReports),
                !queries.stream().allMatch(CompletableFuture::isDone),
                metrics.size(),
                cpuNanos.perSecond / 1e9 / metrics.size(),
                compilerMillis.perSecond / 1000,
                getLoad(isServing),
                alternatives == ClientAlternatives.NONE ? ClientLoad.NOT_SERVING : getMedianPeerLoad(assessments));
    }

    /** A loop that is blocked, as by a log on a frozen file system, is left out until it responds. */
    private List<HealthAssessment> assessEngines(ClientLoad load) {
        List<CompletableFuture<?>> started = new ArrayList<>();
        for (int index = 0; index < queries.size(); index++) {
            if (queries.get(index).isDone()) {
                queries.set(index, startQuery(index, load));
                started.add(queries.get(index));
            }
        }
        CompletableFuture.anyOf(queries.toArray(CompletableFuture<?>[]::new)).join();
        CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> true)
                .completeOnTimeout(false, LOOP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        return queries.stream()
                .filter(CompletableFuture::isDone)
                .map(CompletableFuture::join)
                .filter(assessment -> assessment.health() != Health.UNKNOWN)
                .toList();
    }

    private CompletableFuture<HealthAssessment> startQuery(int loopIndex, ClientLoad load) {
        return engines.queryLoop(loopIndex, engine -> {
            loopCpuNanos.set(loopIndex, EventLoop.getCurrent().getCpuNanos());
            HealthAssessment assessment = engine.assessHealth(load);
            // After a reboot, an engine learns that it is behind only once its survey has ended.
            return load.isServing() || engine.isReady()
                    ? assessment
                    : new HealthAssessment(
                            assessment.health(), true, assessment.hasAllReports(), assessment.peerLoad());
        });
    }

    private ClientLoad getLoad(boolean isServing) {
        return new ClientLoad(
                Math.round(requests.perSecond),
                Math.round(requestMicros.perSecond / Math.max(1, requests.perSecond)),
                meanDelayMicros,
                isServing);
    }

    /** An idle engine has no reports, and must not outvote the others. */
    private static ClientLoad getMedianPeerLoad(List<HealthAssessment> assessments) {
        return assessments.stream()
                .map(HealthAssessment::peerLoad)
                .sorted(Comparator.comparing(ClientLoad::isServing).thenComparingLong(ClientLoad::requestsPerSecond))
                .skip(assessments.size() / 2)
                .findFirst()
                .orElse(ClientLoad.NOT_SERVING);
    }

    private Health combineHealth(List<HealthAssessment> assessments) {
        if (2 * countEngines(assessments, Health.FULL_DISK) > assessments.size()) {
            return Health.FULL_DISK;
        }
        long slowDiskCount = countEngines(assessments, Health.SLOW_DISK);
        long slowCount = countEngines(assessments, Health.SLOW);
        if (2 * (slowDiskCount + slowCount) > assessments.size()) {
            return slowDiskCount >= slowCount ? Health.SLOW_DISK : Health.SLOW;
        }
        long isolatedCount = countEngines(assessments, Health.ISOLATED);
        return 2 * isolatedCount > assessments.size() && isEveryMajorityDown(isolatedCount == assessments.size())
                ? Health.ISOLATED
                : Health.GOOD;
    }

    private static long countEngines(List<HealthAssessment> assessments, Health health) {
        return assessments.stream()
                .filter(assessment -> assessment.health() == health)
                .count();
    }

    /** A node whose own ranges have no majority can still coordinate the others. */
    private boolean isEveryMajorityDown(boolean areAllReplicasSilent) {
        ClusterState state = requireNonNull(membership.getState());
        Node self = state.findNode(membership.getHostId());
        // Gossip takes seconds longer than the engines.
        NodeSet silent = state.topology().placements().stream()
                .map(Placement::source)
                .filter(replicas -> areAllReplicasSilent && self != null && replicas.contains(self.id()))
                .reduce(NodeSet.EMPTY, NodeSet::union);
        return self != null
                && state.topology()
                        .intersectsEveryMajority(nodeId -> nodeId != self.id()
                                && (silent.contains(nodeId)
                                        || !membership.getHealth(nodeId).isUp()));
    }
}

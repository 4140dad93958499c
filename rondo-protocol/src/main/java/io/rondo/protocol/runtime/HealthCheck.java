package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.api.Health;
import io.rondo.protocol.api.HealthAssessment;
import io.rondo.protocol.message.HealthReport;
import io.rondo.protocol.ring.NodeSet;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Finds out whether other replicas would serve this engine's clients better. The engine is slow only if a majority of each of its
 * ranges serves clients and reports far better measurements, so a majority is never slow. See journal/sick-nodes.md.
 */
public final class HealthCheck {
    private static final int ROUND_TRIP_FACTOR = 3;
    private static final int SYNC_FACTOR = 8;

    private final Peers peers;
    private final FailureDetector failureDetector;
    private final HealthReports reports;
    private final DiskSpaceGuard diskSpaceGuard;
    private final Outbox outbox;
    private final Runnable noOpRecordAppender;
    private final long marginMicros;
    private final long maxSilenceMicros;

    /** A coordinator bypasses shorter syncs at the cost of one round trip, which is also the cost of a refusal. */
    private final long minSlowSyncMicros;

    /** {@code noOpRecordAppender} appends a journal record that changes no state, so that a sync reaches the disk. */
    public HealthCheck(
            Settings settings,
            Peers peers,
            FailureDetector failureDetector,
            HealthReports reports,
            DiskSpaceGuard diskSpaceGuard,
            Outbox outbox,
            Runnable noOpRecordAppender) {
        this.peers = peers;
        this.failureDetector = failureDetector;
        this.reports = reports;
        this.diskSpaceGuard = diskSpaceGuard;
        this.outbox = outbox;
        this.noOpRecordAppender = noOpRecordAppender;
        this.marginMicros = settings.minRetryMicros() / 2;
        this.maxSilenceMicros = settings.getMaxTimeoutMicros();
        this.minSlowSyncMicros = maxSilenceMicros / 10;
    }

    /**
     * Pings the other replicas and syncs the journal while any replica may be impaired, so that later calls, theirs too, have current
     * measurements even without requests.
     */
    public HealthAssessment assessHealth(ClientLoad load, boolean isCatchingUp) {
        reports.setLoad(load);
        Health health = compareWithReplicas(load);
        long lastMicros = reports.getMajorityRoundTripMicros(_ -> true);
        if (health != Health.GOOD
                || !load.isServing()
                || streamReports().anyMatch(report -> needsMeasurement(report, lastMicros))) {
            reports.getOtherReplicas().stream().forEach(failureDetector::probeNode);
        }
        if (health == Health.SLOW_DISK
                || streamReports()
                        .anyMatch(report -> isSlowSync(report.syncMicros(), outbox.getExpectedSyncMicros()))) {
            measureSyncIfStale();
        }
        return new HealthAssessment(
                health,
                isCatchingUp,
                streamReports().count() == reports.getOtherReplicas().size(),
                getPeerLoad());
    }

    private Health compareWithReplicas(ClientLoad load) {
        NodeSet others = reports.getOtherReplicas();
        if (others.stream().allMatch(nodeId -> failureDetector.getSilenceMicros(nodeId) > maxSilenceMicros)) {
            return others.size() == 0 ? Health.UNKNOWN : Health.ISOLATED;
        }
        if (diskSpaceGuard.isSuspendedInMinority() && hasServingMajorities(_ -> true)) {
            return Health.FULL_DISK;
        }
        long syncMicros = outbox.getExpectedSyncMicros();
        // A sync includes the time for which the journal's thread and the event loop wait for a processor.
        if (isMuchLonger(syncMicros, load.loopDelayMicros())
                && hasServingMajorities(report -> isSlowSync(syncMicros, report.syncMicros())
                        && isMuchLonger(syncMicros, report.roundTripMicros()))) {
            return Health.SLOW_DISK;
        }
        long roundTripMicros = reports.getNearestRoundTripMicros();
        // A node that has always been distant is not impaired, and may have clients nearby. A pong waits for the peer's
        // sync.
        return isMuchLonger(roundTripMicros, getMinimum(RoundTripEstimator::getLowestMicros))
                        && hasServingMajorities(report -> report.roundTripMicros() > 0
                                && isMuchLonger(roundTripMicros, report.roundTripMicros() + report.syncMicros()))
                ? Health.SLOW
                : Health.GOOD;
    }

    private void measureSyncIfStale() {
        if (outbox.isSyncEstimateStale(minSlowSyncMicros)) {
            noOpRecordAppender.run();
            outbox.runAfterSync(() -> {});
        }
    }

    private boolean isSlowSync(long syncMicros, long otherSyncMicros) {
        return syncMicros > minSlowSyncMicros && syncMicros > SYNC_FACTOR * otherSyncMicros;
    }

    private boolean needsMeasurement(HealthReport report, long lastRoundTripMicros) {
        return !report.load().isServing() || isMuchLonger(report.roundTripMicros(), lastRoundTripMicros);
    }

    private boolean isMuchLonger(long micros, long otherMicros) {
        return micros > ROUND_TRIP_FACTOR * otherMicros + marginMicros;
    }

    private ClientLoad getPeerLoad() {
        return streamReports()
                .map(HealthReport::load)
                .filter(ClientLoad::isServing)
                .reduce((first, second) -> new ClientLoad(
                        Math.min(first.requestsPerSecond(), second.requestsPerSecond()),
                        Math.max(first.latencyMicros(), second.latencyMicros()),
                        Math.max(first.loopDelayMicros(), second.loopDelayMicros()),
                        true))
                .filter(_ -> hasServingMajorities(_ -> true))
                .orElse(ClientLoad.NOT_SERVING);
    }

    /** Whether the other replicas that serve clients, reach each other and meet {@code condition} are a majority of each own shard. */
    private boolean hasServingMajorities(Predicate<HealthReport> condition) {
        NodeSet candidates = selectReplicas(
                reports.getOtherReplicas(), report -> report.load().isServing() && condition.test(report));
        NodeSet connected = selectReplicas(
                candidates, report -> report.silentNodeIds().stream().noneMatch(candidates::contains));
        return reports.getOwnShards().stream().allMatch(shards -> shards.hasMajority(shards.getMask(connected)));
    }

    private NodeSet selectReplicas(NodeSet nodes, Predicate<HealthReport> condition) {
        return NodeSet.of(nodes.stream()
                .filter(nodeId -> Stream.ofNullable(reports.findReport(nodeId)).anyMatch(condition))
                .toArray());
    }

    private Stream<HealthReport> streamReports() {
        return reports.getOtherReplicas().stream().mapToObj(reports::findReport).filter(Objects::nonNull);
    }

    private long getMinimum(ToLongFunction<RoundTripEstimator> statistic) {
        return reports.getOtherReplicas().stream()
                .mapToLong(nodeId -> statistic.applyAsLong(peers.getPeer(nodeId).roundTrip))
                .min()
                .orElse(0);
    }
}

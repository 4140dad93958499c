package io.rondo.server;

import io.rondo.membership.Membership;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.protocol.Engine;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.ring.RangeStatus;
import io.rondo.protocol.state.ScrubCursor;
import io.rondo.server.config.CurrentSettings;
import io.rondo.server.metrics.LoopMetrics;
import io.rondo.server.metrics.NodeStatus;
import io.rondo.server.metrics.NodeStatus.Phase;
import io.rondo.server.routing.EngineGroup;
import io.rondo.server.security.NodeTls;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Collects the status of a node for the HTTP port. Blocks while the engines answer. */
record NodeStatusReader(
        Membership membership,
        CompletableFuture<EngineGroup> startedEngines,
        List<LoopMetrics> loopMetrics,
        CurrentSettings currentSettings,
        @Nullable NodeTls tls) {
    static final long STATUS_TIMEOUT_SECONDS = 5;
    private static final long IMPAIRED_STATUS_TIMEOUT_MILLIS = 500;

    NodeStatus readStatus(Phase phase, @Nullable String impairment, @Nullable ClientService clients) {
        List<EngineStatus> statuses = queryEngineStatuses(impairment != null);
        ClusterState state = membership.getState();
        Node self = state == null ? null : state.findNode(membership.getHostId());
        Set<Integer> laggingRanges = new HashSet<>();
        statuses.forEach(status -> laggingRanges.addAll(status.laggingRanges()));
        if (state != null && self != null) {
            state.findMissingRanges(self).forEach(laggingRanges::add);
        }
        return new NodeStatus(
                phase,
                ProcessHandle.current().pid(),
                self == null ? 0 : self.id(),
                phase == Phase.SERVING
                        && impairment == null
                        && self != null
                        && !self.state().isJoining()
                        && statuses.stream().allMatch(EngineStatus::isReady),
                clients == null ? 0 : clients.getConnectionCount(),
                statuses.stream().mapToInt(EngineStatus::transactionCount).sum(),
                laggingRanges.size(),
                loopMetrics.stream()
                        .mapToLong(loop -> loop.getEventCount(Event.SNAPSHOT_BYTES))
                        .sum(),
                loopMetrics.stream()
                        .mapToLong(LoopMetrics::getReplicaDifferenceCount)
                        .sum(),
                statuses.stream().anyMatch(EngineStatus::hasDamagedRows),
                statuses.stream()
                        .mapToDouble(status -> status.scrubCursor().getProgress())
                        .average()
                        .orElse(0),
                statuses.stream()
                        .mapToLong(status -> status.scrubCursor().lastPassEndMicros())
                        .min()
                        .orElse(0),
                membership.getClock().getOffsetMicros(),
                impairment,
                currentSettings.getSettings().maxClientConnections(),
                clients == null
                        ? 0
                        : clients.getInitializer().getConnectionLimit().getRefusedCount(),
                tls == null ? null : tls.getCertificate());
    }

    /** The fault of an impaired node may block one of its loops. */
    private List<EngineStatus> queryEngineStatuses(boolean isImpaired) {
        if (!startedEngines.isDone()) {
            return List.of();
        }
        CompletableFuture<List<EngineStatus>> statuses = startedEngines.join().query(EngineStatus::of);
        return isImpaired
                ? statuses.completeOnTimeout(List.of(), IMPAIRED_STATUS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                        .join()
                : statuses.orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }

    private record EngineStatus(
            boolean isReady,
            int transactionCount,
            List<Integer> laggingRanges,
            boolean hasDamagedRows,
            ScrubCursor scrubCursor) {
        static EngineStatus of(Engine engine) {
            List<Integer> laggingRanges = engine.getRangeStatuses().stream()
                    .filter(status -> !status.isCurrent())
                    .map(RangeStatus::range)
                    .toList();
            return new EngineStatus(
                    engine.isReady(),
                    engine.getTransactionCount(),
                    laggingRanges,
                    engine.hasDamagedRows(),
                    engine.getScrubCursor());
        }
    }
}

package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.message.HealthReport;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Exchanges {@link HealthReport}s with the other replicas of this engine's ranges. They follow pings, so an idle engine sends none. */
public final class HealthReports {
    private static final int INTERVALS_PER_MAX_TIMEOUT = 10;

    private final Identity self;
    private final Ring ring;
    private final Scheduler scheduler;
    private final Peers peers;
    private final FailureDetector failureDetector;
    private final Outbox outbox;
    private final long lifetimeMicros;
    private final long intervalMicros;

    private ClientLoad load = ClientLoad.NOT_SERVING;
    private List<Shards> ownShards = List.of();
    private NodeSet otherReplicas = NodeSet.EMPTY;
    private int epoch;

    /** Until the host has reported its load, the absence of a report says as much. */
    private boolean hasLoad;

    public HealthReports(
            Identity self,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            Peers peers,
            FailureDetector failureDetector,
            Outbox outbox) {
        this.self = self;
        this.ring = ring;
        this.scheduler = scheduler;
        this.peers = peers;
        this.failureDetector = failureDetector;
        this.outbox = outbox;
        this.lifetimeMicros = settings.getMaxTimeoutMicros();
        this.intervalMicros = lifetimeMicros / INTERVALS_PER_MAX_TIMEOUT;
    }

    /** Call for each ping and pong of {@code receiver}. */
    public void sendReportIfDue(Address receiver) {
        if (!getOtherReplicas().contains(receiver.nodeId())) {
            return;
        }
        Peer peer = peers.getPeer(receiver.nodeId());
        long nowMicros = scheduler.getNowMicros();
        if (nowMicros >= peer.nextReportMicros) {
            peer.nextReportMicros = nowMicros + intervalMicros;
            peer.reportedLoopMask = 0;
        }
        long loopBit = 1L << receiver.loopIndex();
        if ((peer.reportedLoopMask & loopBit) == 0) {
            peer.reportedLoopMask |= loopBit;
            HealthReport report = createReport(findReport(peer.nodeId));
            if (hasLoad
                    || !report.silentNodeIds().isEmpty()
                    || !report.relayedNodeIds().isEmpty()) {
                outbox.send(receiver, report);
            }
        }
    }

    public void onReport(int nodeId, HealthReport report) {
        long nowMicros = scheduler.getNowMicros();
        Peer peer = peers.getPeer(nodeId);
        peer.report = report;
        peer.reportExpiryMicros = nowMicros + lifetimeMicros + peer.roundTrip.getMeanMicros();
        for (int relayedNodeId : report.relayedNodeIds()) {
            if (ring.isMember(relayedNodeId)) {
                peers.getPeer(relayedNodeId).relayedUntilMicros = nowMicros + 3 * intervalMicros;
            }
        }
    }

    /** The last report of {@code nodeId}, or null if that has expired. */
    public @Nullable HealthReport findReport(int nodeId) {
        Peer peer = peers.findPeer(nodeId);
        return peer == null ? null : peer.findReport(scheduler.getNowMicros());
    }

    /** Whether the node admits every client request, as far as the host reports its load. */
    public boolean isServing() {
        return !hasLoad || load.isServing();
    }

    void setLoad(ClientLoad newLoad) {
        load = newLoad;
        hasLoad = true;
    }

    /** The round trip to the nearest replica that has recently answered a ping, or 0 if none has. */
    long getNearestRoundTripMicros() {
        return getOtherReplicas().stream()
                .filter(nodeId -> hasAnsweredWithin(nodeId, lifetimeMicros))
                .mapToLong(nodeId -> peers.getPeer(nodeId).roundTrip.getRecentMicros())
                .min()
                .orElse(0);
    }

    /**
     * The shortest round trip to a majority of any own shard, through the replicas that meet {@code isMeasured}, or 0 if they form
     * none. The nearest replica alone may be in this node's zone, and commits nothing.
     */
    long getMajorityRoundTripMicros(IntPredicate isMeasured) {
        ToLongFunction<Integer> roundTripMicros =
                nodeId -> peers.getPeer(nodeId).roundTrip.getRecentMicros();
        List<Integer> sortedNodeIds = getOtherReplicas().stream()
                .filter(isMeasured)
                .boxed()
                .sorted(Comparator.comparingLong(roundTripMicros))
                .toList();
        NodeSet reached = NodeSet.of(self.getNodeId());
        for (int nodeId : sortedNodeIds) {
            reached = reached.union(NodeSet.of(nodeId));
            for (Shards shards : ownShards) {
                if (shards.hasMajority(shards.getMask(reached))) {
                    return roundTripMicros.applyAsLong(nodeId);
                }
            }
        }
        return 0;
    }

    /** The distinct shards in which this engine votes. */
    List<Shards> getOwnShards() {
        updateReplicas();
        return ownShards;
    }

    public NodeSet getOtherReplicas() {
        updateReplicas();
        return otherReplicas;
    }

    private HealthReport createReport(@Nullable HealthReport receiverReport) {
        return new HealthReport(
                getMajorityRoundTripMicros(nodeId -> hasAnsweredWithin(nodeId, lifetimeMicros)),
                outbox.getExpectedSyncMicros(),
                load,
                // A short silence is usually a queue, which relayed copies would lengthen.
                failureDetector.listSilentNodes(2 * intervalMicros),
                receiverReport == null
                        ? List.of()
                        : receiverReport.silentNodeIds().stream()
                                .filter(nodeId -> hasAnsweredWithin(nodeId, 2 * intervalMicros)
                                        && !failureDetector.isSuspected(nodeId))
                                .toList());
    }

    private boolean hasAnsweredWithin(int nodeId, long ageMicros) {
        Peer peer = peers.findPeer(nodeId);
        return peer != null
                && peer.roundTrip.hasSampleSince(scheduler.getNowMicros() - ageMicros - peer.roundTrip.getMeanMicros());
    }

    private void updateReplicas() {
        if (epoch == ring.getEpoch()) {
            return;
        }
        epoch = ring.getEpoch();
        ownShards = IntStream.range(0, ring.getRanges().getCount())
                .filter(self::ownsRange)
                .mapToObj(ring::getShards)
                .filter(shards -> shards.getBit(self.getNodeId()) != 0)
                .distinct()
                .toList();
        otherReplicas = NodeSet.of(ownShards.stream()
                .flatMapToInt(shards -> shards.voters().stream())
                .filter(nodeId -> nodeId != self.getNodeId())
                .toArray());
    }
}

package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.message.HealthReport;
import io.rondo.protocol.message.SurveyReport;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.txn.TxnId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;

/** Suspects the peers that owe a response for longer than their timeout. No safety rule depends on it. */
public final class FailureDetector {
    static final int LONG_SILENCE_IN_MAX_TIMEOUTS = 4;
    private static final int SILENCE_IN_QUEUE_DELAYS = 4;
    private static final int REPORTED_SILENCE_IN_TIMEOUTS = 4;

    /** A rebooted node counts as silent in the replica sets that it shares with a silent one of {@code missingPeerIds}. */
    private record Absence(List<Integer> missingPeerIds, Scheduler.Timer timer) {}

    private final Identity self;
    private final Scheduler scheduler;
    private final Peers peers;
    private final long maxTimeoutMicros;
    private final Int2ObjectMap<Absence> absencesByNodeId = new Int2ObjectOpenHashMap<>();
    private final long targetDelayMicros;

    public FailureDetector(Identity self, Settings settings, Scheduler scheduler, Peers peers) {
        this.self = self;
        this.scheduler = scheduler;
        this.peers = peers;
        this.targetDelayMicros = settings.limits().targetDelayMicros();
        this.maxTimeoutMicros = settings.getMaxTimeoutMicros();
    }

    /** Starts to find out whether {@code nodeId} is alive. A node that has been sent nothing is never suspected. */
    public void probeNode(int nodeId) {
        peers.pingIfDue(nodeId);
    }

    public void setOwnMissingPeers(List<Integer> missingPeerIds) {
        if (missingPeerIds.isEmpty()) {
            absencesByNodeId.remove(self.getNodeId());
        } else {
            absencesByNodeId.put(self.getNodeId(), new Absence(missingPeerIds, Scheduler.Timer.NONE));
        }
    }

    /** Pings the sender for its next report, and forgets this one if none follows. */
    public void onSurveyReport(int nodeId, SurveyReport report) {
        Scheduler.Timer timer = scheduler.schedule(maxTimeoutMicros, () -> {
            probeNode(nodeId);
            Scheduler.Timer expiry = scheduler.schedule(maxTimeoutMicros, () -> absencesByNodeId.remove(nodeId));
            absencesByNodeId.put(nodeId, new Absence(report.missingPeerIds(), expiry));
        });
        Absence previous = absencesByNodeId.put(nodeId, new Absence(report.missingPeerIds(), timer));
        if (previous != null) {
            previous.timer().cancel();
        }
    }

    /** Whether {@code nodeId} has been silent for longer than its timeout. */
    public boolean isSuspected(int nodeId) {
        return isSilent(nodeId, 0);
    }

    /**
     * The silence that the recent {@link QueueDelay} explains. It is near 0 unless this engine or several peers are saturated, and
     * leaves a request the time to continue without the silent node.
     */
    public long getExplainedSilenceMicros() {
        return Math.min(maxTimeoutMicros, SILENCE_IN_QUEUE_DELAYS * peers.getQueueDelayMicros());
    }

    /** Whether queues explain a silence as long as the target delay. Precautions against faults would then only add to the load. */
    public boolean isClusterSaturated() {
        return getExplainedSilenceMicros() >= targetDelayMicros;
    }

    /** Like {@link #getExplainedSilenceMicros()}, or more if {@code nodeId} has reported a queue. One above the target delay is a fault, and explains no more. */
    public long getExplainedSilenceMicros(int nodeId) {
        return Math.max(
                getExplainedSilenceMicros(),
                Math.min(targetDelayMicros, SILENCE_IN_QUEUE_DELAYS * peers.getReportedQueueMicros(nodeId)));
    }

    /** The same for a node whose role as the coordinator of batches explains any queue. */
    public long getExplainedBusySilenceMicros(int nodeId) {
        long queueMicros = Math.max(
                peers.getReportedQueueMicros(nodeId),
                peers.getPeer(nodeId).reportDelay.getPeakMicros(scheduler.getNowMicros()));
        return Math.max(getExplainedSilenceMicros(), Math.min(maxTimeoutMicros, SILENCE_IN_QUEUE_DELAYS * queueMicros));
    }

    /** The voters that are not suspected. */
    public int getLiveMask(Shards shards) {
        return getResponsiveMask(shards, 0);
    }

    /**
     * Whether a majority has been silent for so long that a pause is an unlikely cause, and has also had the time to
     * answer a ping since {@code sinceMicros}. After a long silence that wait is futile, and delays the client's next node.
     */
    public boolean isMajorityLost(Shards shards, long sinceMicros) {
        if (!shards.hasMajority(getResponsiveMask(shards, LONG_SILENCE_IN_MAX_TIMEOUTS * maxTimeoutMicros))) {
            return true;
        }
        long confirmationMicros = 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            Peer peer = peers.getPeer(shards.voters().get(index));
            confirmationMicros = Math.max(
                    confirmationMicros,
                    (Peers.PING_INTERVAL_IN_TIMEOUTS + 2) * peer.roundTrip.getTimeoutMicros()
                            + peers.getMaxPingBackoffMicros());
        }
        return !shards.hasMajority(getResponsiveMask(shards, maxTimeoutMicros))
                && scheduler.getNowMicros() - sinceMicros >= Math.min(confirmationMicros, 3 * maxTimeoutMicros / 2);
    }

    public boolean hasCoordinatorRestarted(TxnId id) {
        int incarnation =
                id.getNodeId() == self.getNodeId() ? self.getIncarnation() : peers.getPeer(id.getNodeId()).incarnation;
        return incarnation > id.getIncarnation();
    }

    /** Whether {@code nodeId} is suspected, but responds to another replica. */
    public boolean isRelayed(int nodeId) {
        return isSuspected(nodeId) && scheduler.getNowMicros() < peers.getPeer(nodeId).relayedUntilMicros;
    }

    /** Whether two voters report to this engine that they do not reach each other. */
    public boolean isRelay(Shards shards) {
        NodeSet voters = shards.voters();
        return voters.containsAny(
                first -> voters.containsAny(second -> reportsSilence(first, second) && reportsSilence(second, first)));
    }

    /** The suspected nodes that have been silent for more than {@code minSilenceMicros}, and for longer than their queue explains. */
    List<Integer> listSilentNodes(long minSilenceMicros) {
        return peers.streamPeers()
                .map(peer -> peer.nodeId)
                .filter(nodeId -> isSilent(
                        nodeId,
                        Math.max(
                                minSilenceMicros,
                                REPORTED_SILENCE_IN_TIMEOUTS
                                        * peers.getPeer(nodeId).roundTrip.getTimeoutMicros())))
                .toList();
    }

    /** How long {@code nodeId} has owed a response. */
    long getSilenceMicros(int nodeId) {
        long sinceMicros = peers.getPeer(nodeId).unansweredSinceMicros;
        return sinceMicros == Peer.NEVER ? 0 : scheduler.getNowMicros() - sinceMicros;
    }

    /** In a saturated cluster, a silent majority is probably queueing. Abandoning its transactions would lengthen those queues. */
    public int getResponsiveMask(Shards shards, long minSilenceMicros) {
        int mask = getMaskWithin(shards, minSilenceMicros);
        return shards.hasMajority(mask)
                ? mask
                : getMaskWithin(
                        shards, Math.max(minSilenceMicros, SILENCE_IN_QUEUE_DELAYS * peers.getQueueDelayMicros()));
    }

    /** The time for which a request to {@code shards} may be queued beyond the timeouts of its voters. */
    long getExtraDelayMicros(Shards shards) {
        long delayMicros = peers.getQueueDelayMicros();
        return delayMicros == 0 || shards.hasMajority(getMaskWithin(shards, 0)) ? 0 : delayMicros;
    }

    private int getMaskWithin(Shards shards, long minSilenceMicros) {
        int mask = 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            mask |= isSilent(shards.voters().get(index), minSilenceMicros) ? 0 : 1 << index;
        }
        return absencesByNodeId.isEmpty() ? mask : mask & ~getAbsentMask(shards, ~mask);
    }

    private int getAbsentMask(Shards shards, int silentMask) {
        int absentMask = 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            Absence absence = absencesByNodeId.get(shards.voters().get(index));
            if (absence != null
                    && absence.missingPeerIds().stream()
                            .anyMatch(nodeId -> (shards.getBit(nodeId) & silentMask) != 0)) {
                absentMask |= 1 << index;
            }
        }
        return absentMask;
    }

    private boolean reportsSilence(int nodeId, int silentNodeId) {
        Peer peer = peers.findPeer(nodeId);
        HealthReport report = peer == null ? null : peer.findReport(scheduler.getNowMicros());
        return report != null && report.silentNodeIds().contains(silentNodeId);
    }

    /** Whether {@code nodeId} is suspected, and has been silent for longer than {@code minSilenceMicros}. */
    public boolean isSilent(int nodeId, long minSilenceMicros) {
        Peer peer = peers.findPeer(nodeId);
        return peer != null
                && peer.unansweredSinceMicros != Peer.NEVER
                && scheduler.getNowMicros() - peer.unansweredSinceMicros
                        > Math.max(peer.roundTrip.getTimeoutMicros(), minSilenceMicros);
    }
}

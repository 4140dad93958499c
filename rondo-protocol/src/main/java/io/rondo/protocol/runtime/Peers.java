package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.host.Network;
import io.rondo.protocol.message.Backoff;
import io.rondo.protocol.message.Ping;
import io.rondo.protocol.message.Pong;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.txn.Notice;
import io.rondo.protocol.txn.TxnId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The failure detector and the source of adaptive timeouts. It learns from requests and replies, and pings only peers
 * that the engine is using, so an idle engine sends nothing. No safety rule depends on it.
 */
public final class Peers {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int PING_INTERVAL_IN_TIMEOUTS = 2;
    private static final int OUTLIER_FACTOR = 2;

    /** The slow path takes two round trips to a majority. The third is a margin for noise. */
    private static final int MAX_AWAITED_ROUND_TRIPS = 3;

    private static final class Peer {
        final RequestWindow window;
        final RoundTripEstimator roundTrip;
        long unansweredSinceMicros = NEVER;
        long lastPingMicros;
        long nextPingMicros;

        long lastAnsweredPingMicros = Long.MIN_VALUE;
        int incarnation;

        Peer(RequestWindow window, RoundTripEstimator roundTrip) {
            this.window = window;
            this.roundTrip = roundTrip;
        }
    }

    private final Address self;
    private final int ownIncarnation;
    private final Clock clock;
    private final Network network;
    private final long minTimeoutMicros;
    private final long maxTimeoutMicros;
    private @Nullable Peer[] peersByNodeId = {};

    public Peers(Address self, int ownIncarnation, Clock clock, Network network, Settings settings) {
        this.self = self;
        this.ownIncarnation = ownIncarnation;
        this.clock = clock;
        this.network = network;
        this.minTimeoutMicros = settings.minRetryMicros();
        this.maxTimeoutMicros = Math.max(minTimeoutMicros, settings.requestTimeoutMicros() / 3);
    }

    void expectReply(int nodeId) {
        if (nodeId != self.nodeId()) {
            Peer peer = getPeer(nodeId);
            long nowMicros = clock.getMonotonicMicros();
            peer.unansweredSinceMicros = Math.min(peer.unansweredSinceMicros, nowMicros);
            if (peer.window.addRequest()) {
                peer.nextPingMicros = nowMicros;
            }
            pingIfDue(nodeId, peer, nowMicros);
        }
    }

    /** Starts to find out whether {@code nodeId} is alive. */
    public void check(int nodeId) {
        if (nodeId != self.nodeId()) {
            pingIfDue(nodeId, getPeer(nodeId), clock.getMonotonicMicros());
        }
    }

    public void onReply(int nodeId) {
        getPeer(nodeId).unansweredSinceMicros = NEVER;
    }

    public void onPong(int nodeId, Pong pong) {
        Peer peer = getPeer(nodeId);
        long nowMicros = clock.getMonotonicMicros();
        peer.window.acknowledgePing(pong.sentMicros(), nowMicros);
        peer.roundTrip.addSample(pong.sentMicros(), nowMicros);
        peer.lastAnsweredPingMicros = Math.max(peer.lastAnsweredPingMicros, pong.sentMicros());
        // A peer that answers is sampled often, so that a timeout inflated by a fault recovers within a second.
        peer.nextPingMicros =
                Math.min(peer.nextPingMicros, pong.sentMicros() + PING_INTERVAL_IN_TIMEOUTS * minTimeoutMicros);
    }

    public void onBackoff(int nodeId, Backoff backoff) {
        getPeer(nodeId).window.close(clock.getMonotonicMicros(), backoff.delayMicros());
    }

    public void onUnreachable(int nodeId) {
        Peer peer = getPeer(nodeId);
        long suspectedSinceMicros = clock.getMonotonicMicros() - peer.roundTrip.getTimeoutMicros() - 1;
        peer.unansweredSinceMicros = Math.min(peer.unansweredSinceMicros, suspectedSinceMicros);
    }

    /** Whether {@code nodeId} has been silent for longer than its timeout. */
    public boolean isSuspected(int nodeId) {
        return isSilent(nodeId, 0);
    }

    /**
     * Whether {@code nodeId} has answered a ping that travelled behind the requests of {@code sentMicros}. Until then such a
     * request is probably queued, not lost, and a repetition would lengthen the queue. See journal/overload.md.
     */
    public boolean hasProcessed(int nodeId, long sentMicros) {
        if (nodeId == self.nodeId() || getPeer(nodeId).lastAnsweredPingMicros >= sentMicros) {
            return true;
        }
        // A lost ping must not delay the repetition by an inflated timeout.
        Peer peer = getPeer(nodeId);
        peer.nextPingMicros =
                Math.min(peer.nextPingMicros, peer.lastPingMicros + PING_INTERVAL_IN_TIMEOUTS * minTimeoutMicros);
        check(nodeId);
        return false;
    }

    /** The voters for which {@link #hasProcessed} holds. */
    public int getProcessedMask(Shards shards, long sentMicros) {
        int mask = 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            mask |= hasProcessed(shards.voters().get(index), sentMicros) ? 1 << index : 0;
        }
        return mask;
    }

    /** The last round trip to {@code nodeId}, or the age of an unanswered ping if that is longer; 0 before the first ping. */
    long getLatencyMicros(int nodeId) {
        Peer peer = getPeer(nodeId);
        return Math.max(peer.roundTrip.getLatestMicros(), peer.window.getPingAgeMicros(clock.getMonotonicMicros()));
    }

    /** Whether {@code nodeId} was pinged within the last request timeout, so that its latency is current. */
    boolean hasRecentPing(int nodeId) {
        return clock.getMonotonicMicros() - getPeer(nodeId).lastPingMicros < 3 * maxTimeoutMicros;
    }

    long getLowestLatencyMicros(int nodeId) {
        return getPeer(nodeId).roundTrip.getLowestMicros();
    }

    /** How long {@code nodeId} has owed a response. */
    long getSilenceMicros(int nodeId) {
        long sinceMicros = getPeer(nodeId).unansweredSinceMicros;
        return sinceMicros == NEVER ? 0 : clock.getMonotonicMicros() - sinceMicros;
    }

    /**
     * The unsuspected voters whose vote is worth waiting for, because no majority would finish the slow path much sooner. This
     * node's own vote takes {@code syncMicros}.
     */
    public int getPromptMask(Shards shards, long syncMicros) {
        int liveMask = getLiveMask(shards);
        int mask = liveMask;
        for (int index = 0; index < shards.voters().size(); index++) {
            long excessMicros = getVoteMicros(shards.voters().get(index), syncMicros) - minTimeoutMicros / 2;
            if (excessMicros > 0
                    && shards.hasMajority(
                            liveMask & getMaskWithin(shards, excessMicros / MAX_AWAITED_ROUND_TRIPS, syncMicros))) {
                mask &= ~(1 << index);
            }
        }
        return mask;
    }

    private int getMaskWithin(Shards shards, long limitMicros, long syncMicros) {
        int mask = 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            mask |= getVoteMicros(shards.voters().get(index), syncMicros) <= limitMicros ? 1 << index : 0;
        }
        return mask;
    }

    /** A peer with a frozen disk still responds to probes, so only its unanswered pings show the fault. */
    private long getVoteMicros(int nodeId, long syncMicros) {
        if (nodeId == self.nodeId()) {
            return syncMicros;
        }
        Peer peer = getPeer(nodeId);
        return Math.max(peer.roundTrip.getExpectedMicros(), peer.window.getPingAgeMicros(clock.getMonotonicMicros()));
    }

    /** The voters that are not suspected. */
    public int getLiveMask(Shards shards) {
        return getResponsiveMask(shards, 0);
    }

    /**
     * Whether a majority has been silent for so long that a pause is an unlikely cause, and has also had the time to
     * answer a ping since {@code sinceMicros}.
     */
    public boolean isMajorityLost(Shards shards, long sinceMicros) {
        long confirmationMicros = 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            confirmationMicros = Math.max(
                    confirmationMicros,
                    (PING_INTERVAL_IN_TIMEOUTS + 2)
                            * getPeer(shards.voters().get(index)).roundTrip.getTimeoutMicros());
        }
        return !shards.hasMajority(getResponsiveMask(shards, maxTimeoutMicros))
                && clock.getMonotonicMicros() - sinceMicros >= Math.min(confirmationMicros, 3 * maxTimeoutMicros / 2);
    }

    /**
     * Whether no majority of {@code shards} has room in its {@link RequestWindow}. Further requests, new or repeated,
     * would expire in the peers' queues and keep those full. Unlike suspicion, this holds while old answers still
     * arrive. See journal/overload.md.
     */
    public boolean isCongested(Shards shards) {
        long nowMicros = clock.getMonotonicMicros();
        int mask = shards.getFullMask();
        boolean isReplica = shards.getBit(self.nodeId()) != 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            int nodeId = shards.voters().get(index);
            Peer peer = findPeer(nodeId);
            if (peer != null && peer.window.isFull(nowMicros, isReplica)) {
                if (isReplica || peer.window.mayPing(nowMicros)) {
                    pingIfDue(nodeId, peer, nowMicros);
                }
                mask &= ~(1 << index);
            }
        }
        return !shards.hasMajority(mask);
    }

    /** The same for a request on {@code token}. The metadata partition is exempt, because adding nodes needs it. */
    public boolean isCongested(Shards shards, long token) {
        return token != Ranges.METADATA_TOKEN && isCongested(shards);
    }

    public void onRestart(Notice notice) {
        Peer peer = getPeer(notice.nodeId());
        peer.incarnation = Math.max(peer.incarnation, notice.incarnation());
    }

    /** Whether the coordinator of {@code id} is suspected, or is known to have restarted since. */
    public boolean isCoordinatorUnreachable(TxnId id) {
        int incarnation = id.getNodeId() == self.nodeId() ? ownIncarnation : getPeer(id.getNodeId()).incarnation;
        return incarnation > id.getIncarnation() || isSuspected(id.getNodeId());
    }

    /**
     * The time in which every voter should answer a request. A voter that is much slower than a majority counts only
     * with its network distance, so that requests do not wait for one that is processing a backlog.
     */
    public long getTimeoutMicros(Shards shards) {
        long timeoutMicros = minTimeoutMicros;
        for (int index = 0; index < shards.voters().size(); index++) {
            int nodeId = shards.voters().get(index);
            if (nodeId != self.nodeId() && !isSuspected(nodeId)) {
                Peer peer = getPeer(nodeId);
                timeoutMicros = Math.max(
                        timeoutMicros,
                        hasMajorityWithin(shards, peer.roundTrip.getTimeoutMicros() / OUTLIER_FACTOR)
                                ? Math.min(peer.roundTrip.getTimeoutMicros(), 2 * peer.roundTrip.getBaseMicros())
                                : peer.roundTrip.getTimeoutMicros());
            }
        }
        return timeoutMicros;
    }

    /** Whether {@code nodeId} answers much later than both a majority of {@code shards} and its distance explain. */
    public boolean isLagging(int nodeId, Shards shards) {
        Peer peer = findPeer(nodeId);
        return peer != null
                && peer.roundTrip.getMeanMicros() > OUTLIER_FACTOR * peer.roundTrip.getBaseMicros()
                && hasMajorityWithin(shards, peer.roundTrip.getTimeoutMicros() / OUTLIER_FACTOR);
    }

    /** The lowest recent round trip to any other voter of {@code shards}, or 0 if none is measured. */
    public long getMinRoundTripMicros(Shards shards) {
        long roundTripMicros = Long.MAX_VALUE;
        for (int index = 0; index < shards.voters().size(); index++) {
            Peer peer = findPeer(shards.voters().get(index));
            if (peer != null && peer.roundTrip.getMinimumMicros() > 0) {
                roundTripMicros = Math.min(roundTripMicros, peer.roundTrip.getMinimumMicros());
            }
        }
        return roundTripMicros == Long.MAX_VALUE ? 0 : roundTripMicros;
    }

    public long getTimeoutMicros(Shards[] shards) {
        long timeoutMicros = 0;
        for (Shards element : shards) {
            timeoutMicros = Math.max(timeoutMicros, getTimeoutMicros(element));
        }
        return timeoutMicros;
    }

    /** {@code timeoutMicros}, doubled for each earlier attempt up to a limit. */
    public long getBackoffMicros(long timeoutMicros, int attemptCount) {
        return Math.max(timeoutMicros, Math.min(timeoutMicros << Math.min(attemptCount, 10), maxTimeoutMicros / 2));
    }

    /** How long a request that has been held for {@code waitedMicros} waits before it is examined again. */
    public long getPollMicros(long waitedMicros) {
        return Math.max(minTimeoutMicros / 2, waitedMicros / 8);
    }

    /** The nearest of the voters in the non-empty {@code mask}, unsuspected and with room if possible. */
    public int selectNearest(Shards shards, int mask) {
        int nearestNodeId = 0;
        long lowestCost = Long.MAX_VALUE;
        for (int index = 0; index < shards.voters().size(); index++) {
            if ((mask & 1 << index) != 0) {
                int nodeId = shards.voters().get(index);
                long cost = getSelectionCost(shards, nodeId);
                if (cost < lowestCost) {
                    lowestCost = cost;
                    nearestNodeId = nodeId;
                }
            }
        }
        return nearestNodeId;
    }

    private long getSelectionCost(Shards shards, int nodeId) {
        if (nodeId == self.nodeId()) {
            return -1;
        } else if (isSuspected(nodeId)) {
            return Long.MAX_VALUE - 1;
        }
        Peer peer = getPeer(nodeId);
        return peer.window.isFull(clock.getMonotonicMicros(), shards.getBit(self.nodeId()) != 0)
                ? Long.MAX_VALUE - 2
                : peer.roundTrip.getExpectedMicros();
    }

    /** Whether a majority has a timeout of at most {@code limitMicros}. One late reply does not exclude a voter. */
    private boolean hasMajorityWithin(Shards shards, long limitMicros) {
        if (limitMicros < minTimeoutMicros) {
            return false;
        }
        int mask = getResponsiveMask(shards, maxTimeoutMicros / 2);
        for (int index = 0; index < shards.voters().size(); index++) {
            int nodeId = shards.voters().get(index);
            if (nodeId != self.nodeId() && getPeer(nodeId).roundTrip.getTimeoutMicros() > limitMicros) {
                mask &= ~(1 << index);
            }
        }
        return shards.hasMajority(mask);
    }

    private int getResponsiveMask(Shards shards, long minSilenceMicros) {
        int mask = 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            mask |= isSilent(shards.voters().get(index), minSilenceMicros) ? 0 : 1 << index;
        }
        return mask;
    }

    private boolean isSilent(int nodeId, long minSilenceMicros) {
        Peer peer = findPeer(nodeId);
        if (peer == null || peer.unansweredSinceMicros == NEVER) {
            return false;
        }
        long nowMicros = clock.getMonotonicMicros();
        if (nowMicros - peer.unansweredSinceMicros <= Math.max(peer.roundTrip.getTimeoutMicros(), minSilenceMicros)) {
            return false;
        }
        pingIfDue(nodeId, peer, nowMicros);
        return true;
    }

    private void pingIfDue(int nodeId, Peer peer, long nowMicros) {
        if (nowMicros >= peer.nextPingMicros) {
            peer.nextPingMicros = nowMicros + PING_INTERVAL_IN_TIMEOUTS * peer.roundTrip.getTimeoutMicros();
            peer.unansweredSinceMicros = Math.min(peer.unansweredSinceMicros, nowMicros);
            peer.lastPingMicros = nowMicros;
            peer.window.addPing(nowMicros);
            network.send(nodeId, Network.ROUTED, new Ping(self.loopIndex(), nowMicros));
        }
    }

    private @Nullable Peer findPeer(int nodeId) {
        return nodeId < peersByNodeId.length ? peersByNodeId[nodeId] : null;
    }

    private Peer getPeer(int nodeId) {
        Peer peer = findPeer(nodeId);
        return peer != null ? peer : addPeer(nodeId);
    }

    private Peer addPeer(int nodeId) {
        Peer peer = new Peer(
                new RequestWindow(maxTimeoutMicros), new RoundTripEstimator(minTimeoutMicros, maxTimeoutMicros));
        peersByNodeId = Arrays.copyOf(peersByNodeId, Math.max(peersByNodeId.length, nodeId + 1));
        peersByNodeId[nodeId] = peer;
        return peer;
    }
}

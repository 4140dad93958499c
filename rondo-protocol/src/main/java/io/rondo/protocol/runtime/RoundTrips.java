package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.ring.Shards;

/** Derives timeouts from the measured round trips, and compares the voters of a shard by them. */
public final class RoundTrips {
    private static final int QUEUEING_FACTOR = 3;

    /** A round trip includes any sync in progress, so even that of an idle peer varies by about this much. */
    private static final long TYPICAL_SYNC_MICROS = 1000;

    private static final int OUTLIER_FACTOR = 2;

    /** The slow path takes two round trips to a majority. */
    private static final int MAX_AWAITED_ROUND_TRIPS = 2;

    private static final int WARMTH_RATIO = 3;

    /** The first compiler takes a method after this many calls, so smaller differences mean nothing. */
    private static final int MIN_COMPILED_REQUEST_COUNT = 200;

    private final Identity self;
    private final Scheduler scheduler;
    private final Peers peers;
    private final FailureDetector failureDetector;
    private final long minTimeoutMicros;
    private final long maxTimeoutMicros;

    public RoundTrips(
            Identity self, Settings settings, Scheduler scheduler, Peers peers, FailureDetector failureDetector) {
        this.self = self;
        this.scheduler = scheduler;
        this.peers = peers;
        this.failureDetector = failureDetector;
        this.minTimeoutMicros = settings.minRetryMicros();
        this.maxTimeoutMicros = settings.getMaxTimeoutMicros();
    }

    /**
     * The time in which every voter should answer a request. A voter that is much slower than a majority counts only
     * with its network distance, so that requests do not wait for one that is processing a backlog.
     */
    public long getTimeoutMicros(Shards shards) {
        long timeoutMicros = Math.max(minTimeoutMicros, 2 * failureDetector.getExtraDelayMicros(shards));
        for (int index = 0; index < shards.voters().size(); index++) {
            int nodeId = shards.voters().get(index);
            if (nodeId != self.getNodeId() && !failureDetector.isSuspected(nodeId)) {
                Peer peer = peers.getPeer(nodeId);
                timeoutMicros = Math.max(
                        timeoutMicros,
                        hasMajorityWithin(shards, peer.roundTrip.getTimeoutMicros() / OUTLIER_FACTOR)
                                ? Math.min(peer.roundTrip.getTimeoutMicros(), 2 * peer.roundTrip.getBaseMicros())
                                : peer.roundTrip.getTimeoutMicros());
            }
        }
        return timeoutMicros;
    }

    public long getTimeoutMicros(Shards[] shards) {
        long timeoutMicros = 0;
        for (Shards element : shards) {
            timeoutMicros = Math.max(timeoutMicros, getTimeoutMicros(element));
        }
        return timeoutMicros;
    }

    /** Whether {@code nodeId} answers much later than both a majority of {@code shards} and its distance explain. */
    public boolean isLagging(int nodeId, Shards shards) {
        Peer peer = peers.findPeer(nodeId);
        if (peer == null) {
            return false;
        }
        return (peer.roundTrip.getMeanMicros() > OUTLIER_FACTOR * peer.roundTrip.getBaseMicros()
                        && hasMajorityWithin(shards, peer.roundTrip.getTimeoutMicros() / OUTLIER_FACTOR))
                || hasMajorityWithin(shards, getOverdueMicros(peer) / OUTLIER_FACTOR);
    }

    /** Whether the round trip to the nearest other voter of {@code shards} consists mostly of waiting in queues. */
    public boolean isQueueing(Shards shards) {
        int nodeId = findLowestRoundTripPeer(shards, 0);
        if (nodeId == 0) {
            return false;
        }
        RoundTripEstimator roundTrip = peers.getPeer(nodeId).roundTrip;
        return roundTrip.getRecentMicros()
                > QUEUEING_FACTOR * Math.max(roundTrip.getMinimumMicros(), TYPICAL_SYNC_MICROS);
    }

    /** The steady part of the round trip to the nearest other voter of {@code shards}, or 0 if none is measured. */
    public long getSteadyRoundTripMicros(Shards shards) {
        int nodeId = findLowestRoundTripPeer(shards, 0);
        return nodeId == 0 ? 0 : peers.getPeer(nodeId).roundTrip.getSteadyMicros();
    }

    /** The lowest recent round trip to any other voter of {@code shards}, or 0 if none is measured. */
    public long getMinRoundTripMicros(Shards shards) {
        int nodeId = findLowestRoundTripPeer(shards, 0);
        return nodeId == 0 ? 0 : peers.getPeer(nodeId).roundTrip.getMinimumMicros();
    }

    /** The lowest recent round trip to a majority of {@code shards}. Without a measured majority, it is a lower bound. */
    public long getMinMajorityRoundTripMicros(Shards shards) {
        int mask = shards.getBit(self.getNodeId());
        long roundTripMicros = 0;
        while (!shards.hasMajority(mask)) {
            int nodeId = findLowestRoundTripPeer(shards, mask);
            if (nodeId == 0) {
                break;
            }
            mask |= shards.getBit(nodeId);
            roundTripMicros = peers.getPeer(nodeId).roundTrip.getMinimumMicros();
        }
        return roundTripMicros;
    }

    /** The measured voter outside {@code excludedMask} with the lowest recent round trip, or 0 if there is none. */
    private int findLowestRoundTripPeer(Shards shards, int excludedMask) {
        int nodeId = 0;
        long lowestMicros = Long.MAX_VALUE;
        for (int index = 0; index < shards.voters().size(); index++) {
            Peer peer = peers.findPeer(shards.voters().get(index));
            long roundTripMicros = peer == null ? 0 : peer.roundTrip.getMinimumMicros();
            if ((excludedMask & 1 << index) == 0 && roundTripMicros > 0 && roundTripMicros < lowestMicros) {
                nodeId = shards.voters().get(index);
                lowestMicros = roundTripMicros;
            }
        }
        return nodeId;
    }

    /**
     * The unsuspected voters whose vote is worth waiting for, because no majority would finish the slow path much sooner. This
     * node's own vote takes {@code syncMicros}.
     */
    public int getPromptMask(Shards shards, long syncMicros) {
        int liveMask = failureDetector.getLiveMask(shards);
        int mask = liveMask;
        for (int index = 0; index < shards.voters().size(); index++) {
            long excessMicros = getVoteMicros(shards.voters().get(index), syncMicros) - getVoteMarginMicros();
            if (excessMicros > 0
                    && shards.hasMajority(
                            liveMask & getMaskWithin(shards, excessMicros / MAX_AWAITED_ROUND_TRIPS, syncMicros))) {
                mask &= ~(1 << index);
            }
        }
        return mask;
    }

    /** Whether a voter in {@code mask} is expected to respond within {@code limitMicros}. */
    public boolean isAnyWithin(Shards shards, int mask, long limitMicros) {
        return (getMaskWithin(shards, limitMicros, 0) & mask) != 0;
    }

    /**
     * Removes the voters from {@code mask} that have received far fewer requests since their start than another, so that their code is
     * not compiled yet. This engine has received {@code ownRequestCount}.
     */
    public int selectWarm(Shards shards, int mask, int ownRequestCount) {
        int[] requestCounts = new int[shards.voters().size()];
        int maxRequestCount = 0;
        for (int index = 0; index < requestCounts.length; index++) {
            int nodeId = shards.voters().get(index);
            requestCounts[index] =
                    nodeId == self.getNodeId() ? ownRequestCount : peers.getPeer(nodeId).receivedRequestCount;
            maxRequestCount = Math.max(maxRequestCount, (mask & 1 << index) == 0 ? 0 : requestCounts[index]);
        }
        int warmMask = mask;
        for (int index = 0; index < requestCounts.length; index++) {
            if (requestCounts[index] >= 0
                    && requestCounts[index] + MIN_COMPILED_REQUEST_COUNT < maxRequestCount / WARMTH_RATIO) {
                warmMask &= ~(1 << index);
            }
        }
        return warmMask;
    }

    /** The time that a request to {@code nodeId} and its response will probably take. */
    public long getExpectedMicros(int nodeId) {
        return getVoteMicros(nodeId, 0);
    }

    /** A vote that takes less than this is always awaited. */
    public long getVoteMarginMicros() {
        return minTimeoutMicros / 5;
    }

    /**
     * The voter that caches {@code token} when the replicas' row caches are full, or 0 if that is this node, is not prompt, or is in a
     * more distant region than a majority. See journal/home-replicas.md.
     */
    public int findHomePeer(Shards shards, long token) {
        int nodeId = shards.voters().get(Math.floorMod(token, shards.voters().size()));
        if (nodeId == self.getNodeId() || (getPromptMask(shards, 0) & shards.getBit(nodeId)) == 0) {
            return 0;
        }
        long detourMicros = peers.getPeer(nodeId).roundTrip.getMinimumMicros() - getMinMajorityRoundTripMicros(shards);
        return detourMicros <= minTimeoutMicros ? nodeId : 0;
    }

    /** The nearest of the voters in the non-empty {@code mask}, unsuspected and with room if possible. */
    public int selectNearest(Shards shards, int mask) {
        int nearestNodeId = 0;
        long lowestCost = Long.MAX_VALUE;
        for (int index = 0; index < shards.voters().size(); index++) {
            if ((mask & 1 << index) != 0) {
                int nodeId = shards.voters().get(index);
                long cost = getSelectionCost(nodeId);
                if (cost < lowestCost) {
                    lowestCost = cost;
                    nearestNodeId = nodeId;
                }
            }
        }
        return nearestNodeId;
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
        if (nodeId == self.getNodeId()) {
            return syncMicros;
        }
        Peer peer = peers.getPeer(nodeId);
        return Math.max(peer.roundTrip.getExpectedMicros(), peer.window.getPingAgeMicros(scheduler.getNowMicros()));
    }

    private long getSelectionCost(int nodeId) {
        if (nodeId == self.getNodeId()) {
            return -1;
        } else if (failureDetector.isSuspected(nodeId)) {
            return Long.MAX_VALUE - 1;
        }
        Peer peer = peers.getPeer(nodeId);
        // The round trip of a peer that has just returned is that of its last run.
        long penaltyMicros = peer.avoidsClients(scheduler.getNowMicros()) ? minTimeoutMicros : 0;
        return peer.window.isFull()
                ? Long.MAX_VALUE - 2
                : Math.max(peer.roundTrip.getExpectedMicros(), getOverdueMicros(peer)) + penaltyMicros;
    }

    /** The age of a ping that has timed out, or 0. A resumed peer responds to its backlog long before a sample shows that. */
    private long getOverdueMicros(Peer peer) {
        long ageMicros = peer.window.getPingAgeMicros(scheduler.getNowMicros());
        return ageMicros > peer.roundTrip.getTimeoutMicros() ? ageMicros : 0;
    }

    /** Whether a majority has a timeout of at most {@code limitMicros}. One late reply does not exclude a voter. */
    private boolean hasMajorityWithin(Shards shards, long limitMicros) {
        if (limitMicros < minTimeoutMicros) {
            return false;
        }
        int mask = failureDetector.getResponsiveMask(shards, maxTimeoutMicros / 2);
        for (int index = 0; index < shards.voters().size(); index++) {
            int nodeId = shards.voters().get(index);
            if (nodeId != self.getNodeId()
                    && Math.max(
                                    peers.getPeer(nodeId).roundTrip.getTimeoutMicros(),
                                    getOverdueMicros(peers.getPeer(nodeId)))
                            > limitMicros) {
                mask &= ~(1 << index);
            }
        }
        return shards.hasMajority(mask);
    }
}

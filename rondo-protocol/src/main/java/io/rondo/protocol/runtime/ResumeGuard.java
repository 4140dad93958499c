package io.rondo.protocol.runtime;

import io.rondo.protocol.message.Pong;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Holds back the proposals of an engine that resumes after a pause, until it has read its peers' backlog. Their votes would
 * queue behind that backlog, and meanwhile each proposal would block its tokens on the healthy replicas. A pong arrives
 * behind the backlog too, and so marks its end. See journal/resumed-node.md.
 */
public final class ResumeGuard {
    private final Identity self;
    private final Ring ring;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final long minPauseMicros;
    private final long maxHoldMicros;
    private final IntSet confirmedNodeIds = new IntOpenHashSet();
    private long nextPollMicros = Long.MAX_VALUE;
    private long resumedMicros = Long.MIN_VALUE / 2;
    private boolean isActive;

    public ResumeGuard(
            Identity self, Ring ring, Scheduler scheduler, FailureDetector failureDetector, long requestTimeoutMicros) {
        this.self = self;
        this.ring = ring;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.minPauseMicros = requestTimeoutMicros / 6;
        this.maxHoldMicros = requestTimeoutMicros / 3;
    }

    /** Detects a pause as a late poll. An overloaded engine is always late, so holds take at most a third of the time. */
    public void startPoll() {
        long nowMicros = scheduler.getNowMicros();
        if (nowMicros - minPauseMicros > nextPollMicros && nowMicros - resumedMicros > 3 * maxHoldMicros) {
            resumedMicros = nowMicros;
            confirmedNodeIds.clear();
        }
        isActive = nowMicros - resumedMicros < maxHoldMicros;
    }

    public void finishPoll(long deadlineMicros) {
        nextPollMicros = deadlineMicros;
    }

    public void onPong(int nodeId, Pong pong) {
        if (isActive && pong.sentMicros() >= resumedMicros) {
            confirmedNodeIds.add(nodeId);
        }
    }

    /** Whether a proposal on {@code token} must wait, because no majority has answered a ping since a recent pause. */
    public boolean isHolding(long token) {
        if (!isActive) {
            return false;
        }
        Shards shards = ring.getShards(ring.getRange(token));
        int mask = 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            int nodeId = shards.voters().get(index);
            if (nodeId == self.getNodeId() || confirmedNodeIds.contains(nodeId)) {
                mask |= 1 << index;
            } else {
                failureDetector.probeNode(nodeId);
            }
        }
        return !shards.hasMajority(mask);
    }
}

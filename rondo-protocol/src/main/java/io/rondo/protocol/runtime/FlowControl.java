package io.rondo.protocol.runtime;

import io.rondo.protocol.ring.Shards;

/** Tells from the {@link RequestWindow} of each peer which requests may still be queued there. See journal/overload.md. */
public final class FlowControl {
    private final Identity self;
    private final Scheduler scheduler;
    private final Peers peers;

    public FlowControl(Identity self, Scheduler scheduler, Peers peers) {
        this.self = self;
        this.scheduler = scheduler;
        this.peers = peers;
    }

    /**
     * Whether no majority of {@code shards} has capacity in its window. Further requests, new or repeated, would expire in the
     * peers' queues and keep those full. Unlike suspicion, this holds while old responses still arrive.
     */
    public boolean isCongested(Shards shards) {
        long nowMicros = scheduler.getNowMicros();
        int mask = shards.getFullMask();
        boolean isReplica = shards.getBit(self.getNodeId()) != 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            Peer peer = peers.findPeer(shards.voters().get(index));
            if (peer != null && peer.window.isFull(nowMicros, isReplica)) {
                mask &= ~(1 << index);
            }
        }
        return !shards.hasMajority(mask);
    }

    /**
     * Whether {@code nodeId} has responded to a ping that travelled behind the requests of {@code sentMicros}. Until then such a
     * request is probably queued, not lost, and a repetition would lengthen the queue.
     */
    public boolean hasProcessed(int nodeId, long sentMicros) {
        return nodeId == self.getNodeId() || peers.getPeer(nodeId).lastAnsweredPingMicros >= sentMicros;
    }

    /** The voters for which {@link #hasProcessed} holds. */
    public int getProcessedMask(Shards shards, long sentMicros) {
        int mask = 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            mask |= hasProcessed(shards.voters().get(index), sentMicros) ? 1 << index : 0;
        }
        return mask;
    }

    /** Pings {@code nodeId} unless {@link #hasProcessed} holds. */
    public void requestAcknowledgement(int nodeId, long sentMicros) {
        if (!hasProcessed(nodeId, sentMicros)) {
            peers.pingUrgently(nodeId);
        }
    }

    public void requestAcknowledgements(Shards shards, long sentMicros) {
        shards.voters().stream().forEach(nodeId -> requestAcknowledgement(nodeId, sentMicros));
    }
}

package io.rondo.protocol.runtime;

import io.rondo.protocol.ring.Shards;

/** Tells from the {@link RequestWindow} of each peer which requests may still be queued there. See journal/overload.md. */
public final class FlowControl {
    private final Identity self;
    private final Peers peers;

    public FlowControl(Identity self, Peers peers) {
        this.self = self;
        this.peers = peers;
    }

    /**
     * Whether no majority of {@code shards} has capacity in its window. Further requests, new or repeated, would expire in the
     * peers' queues and keep those full. Unlike suspicion, this holds while old responses still arrive.
     */
    public boolean isCongested(Shards shards) {
        int mask = shards.getFullMask();
        for (int index = 0; index < shards.voters().size(); index++) {
            Peer peer = peers.findPeer(shards.voters().get(index));
            if (peer != null && peer.window.isFull()) {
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

    /** Whether {@link #hasProcessed} may still become true without another request: {@code nodeId} is a member, and is being pinged. */
    public boolean isAwaitingAcknowledgement(int nodeId, long sentMicros) {
        Peer peer = peers.findPeer(nodeId);
        return peer != null && peer.lastAnsweredPingMicros < sentMicros && peer.window.hasPendingPing();
    }

    /** The voters for which {@link #hasProcessed} holds. */
    public int getProcessedMask(Shards shards, long sentMicros) {
        int mask = 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            mask |= hasProcessed(shards.voters().get(index), sentMicros) ? 1 << index : 0;
        }
        return mask;
    }

    /** The voters that have recently reported a queueing delay above {@code delayMicros}. */
    public int getQueueingMask(Shards shards, long delayMicros) {
        int mask = 0;
        for (int index = 0; index < shards.voters().size(); index++) {
            mask |= peers.getReportedQueueMicros(shards.voters().get(index)) > delayMicros ? 1 << index : 0;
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

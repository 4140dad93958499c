package io.rondo.protocol.runtime;

import io.rondo.protocol.message.CrashVectorAck;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.txn.CrashVector;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.function.IntConsumer;

/**
 * Keeps a quorum from combining a reply that a node sent before its reboot with one that a peer sent after that node's survey. The
 * rebooted node may have lost its reply, and has not adopted the peer's. See journal/crash-vectors.md.
 */
public final class CrashVectorFilter {
    private final Identity self;
    private final Outbox outbox;
    private final IntConsumer replyDiscarder;

    /** By node ID, the highest incarnation in any crash vector that this engine has received. */
    private final Int2IntMap minIncarnations = new Int2IntOpenHashMap();

    /** @param replyDiscarder removes the replies of a node ID from every open round */
    public CrashVectorFilter(Identity self, Outbox outbox, IntConsumer replyDiscarder) {
        this.self = self;
        this.outbox = outbox;
        this.replyDiscarder = replyDiscarder;
    }

    /** Call before the message that came with {@code vector} is counted. */
    public void onVector(Address sender, CrashVector vector) {
        vector.incarnationsByNodeId().forEach(this::raiseMinIncarnation);
        outbox.send(sender, new CrashVectorAck(vector));
    }

    public boolean isStale(int senderNodeId, int senderIncarnation, Message message) {
        return senderIncarnation < minIncarnations.get(senderNodeId) && message instanceof Message.Counted;
    }

    /** Tallies do not record incarnations, so later replies are discarded too, and requested again. */
    private void raiseMinIncarnation(int nodeId, int incarnation) {
        if (nodeId != self.getNodeId() && incarnation > minIncarnations.get(nodeId)) {
            minIncarnations.put(nodeId, incarnation);
            replyDiscarder.accept(nodeId);
        }
    }
}

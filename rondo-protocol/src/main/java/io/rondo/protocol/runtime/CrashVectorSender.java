package io.rondo.protocol.runtime;

import io.rondo.protocol.host.Network;
import io.rondo.protocol.message.CrashVectorAck;
import io.rondo.protocol.message.CrashVectorEnvelope;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.txn.CrashVector;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Attaches this engine's crash vector to its {@link Message.Counted} messages, until their receiver has acknowledged it. An
 * acknowledgement stays valid when the receiver restarts, since its new process gets no message from an earlier incarnation of a node
 * in the vector. See journal/crash-vectors.md.
 */
public final class CrashVectorSender {
    private final Ring ring;

    /** By node ID, the event loops that have acknowledged {@link #vector}. */
    private final Int2LongMap acknowledgedLoopMasks = new Int2LongOpenHashMap();

    private CrashVector vector = CrashVector.EMPTY;

    public CrashVectorSender(Ring ring) {
        this.ring = ring;
    }

    public void setVector(CrashVector newVector) {
        vector = newVector;
        acknowledgedLoopMasks.clear();
    }

    public void onAck(Address sender, CrashVectorAck ack) {
        if (ack.vector().equals(vector)) {
            acknowledgedLoopMasks.put(
                    sender.nodeId(), acknowledgedLoopMasks.get(sender.nodeId()) | 1L << sender.loopIndex());
        }
    }

    /** Returns what to send for {@code message}. A routed one goes to a replica, which takes part in the rollback check. */
    Message attachVector(int nodeId, int loopIndex, Message message) {
        return !vector.isEmpty()
                        && loopIndex != Network.ROUTED
                        && (acknowledgedLoopMasks.get(nodeId) & 1L << loopIndex) == 0
                        && message instanceof Message.Counted
                        && ring.getFeatureLevel().supportsRelease08()
                ? new CrashVectorEnvelope(vector, message)
                : message;
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.ring.Ranges;

/** Selects the event loops of a node that receive a message sent with {@code Network.ROUTED}. */
public record MessageRouter(Ranges ranges, int loopCount) {
    /** A bit set of loop indexes. */
    public long selectLoops(Message message) {
        throw new UnsupportedOperationException();
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.ring.Ranges;

/** Selects the event loops of a node that receive a message sent with {@code Network.ROUTED}. */
public record MessageRouter(Ranges ranges, int loopCount) {
    /** A bit set of loop indexes. */
    public long selectLoops(Message message) {
        if (message instanceof Message.ForTokens forTokens) {
            long loops = 0;
            for (long token : forTokens.tokens()) {
                loops |= 1L << Ranges.getLoopIndex(ranges.getRange(token), loopCount);
            }
            return loops;
        }
        return message instanceof Message.ForRange forRange
                ? 1L << Ranges.getLoopIndex(forRange.range(), loopCount)
                : 1;
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.ring.Ranges;

/** Selects the event loops of a node that receive a message sent with {@code Network.ROUTED}. */
public record MessageRouter(Ranges ranges, int loopCount) {
    /** A bit set of loop indexes. */
    public long selectLoops(Message message) {
        return switch (message) {
            case Probe probe -> selectOwner(ranges.getRange(probe.firstToken()));
            case Message.ForTokens forTokens -> selectOwners(forTokens.getDestinationTokens());
            case Message.ForRange forRange -> selectOwner(forRange.range());
            case ResponseQuery query -> selectOwner(query.range());
            case Ping ping -> selectOwner(ping.range());
            case Message.Reply _ -> 1;
        };
    }

    private long selectOwners(long[] tokens) {
        long loops = 0;
        for (long token : tokens) {
            loops |= selectOwner(ranges.getRange(token));
        }
        return loops;
    }

    private long selectOwner(int range) {
        return 1L << Ranges.getLoopIndex(range, loopCount);
    }
}

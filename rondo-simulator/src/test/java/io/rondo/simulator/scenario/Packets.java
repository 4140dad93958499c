package io.rondo.simulator.scenario;

import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.ApplyDelta;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Outcome;
import io.rondo.simulator.cluster.Packet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Selectors of packets. */
final class Packets {
    private Packets() {}

    static Predicate<Packet> sentBy(int... nodeIds) {
        return packet -> IntStream.of(nodeIds)
                .anyMatch(nodeId -> nodeId == packet.sender().getNumber());
    }

    static Predicate<Packet> sentTo(int... nodeIds) {
        return packet -> IntStream.of(nodeIds)
                .anyMatch(nodeId -> nodeId == packet.receiver().getNumber());
    }

    /** The packets between {@code nodeId} and any other node. */
    static Predicate<Packet> involving(int nodeId) {
        return sentBy(nodeId).or(sentTo(nodeId)).and(packet -> !packet.sender().equals(packet.receiver()));
    }

    /** An {@link ApplyDelta} counts as the {@link Apply} that it encodes. */
    static Predicate<Packet> ofType(Class<?>... types) {
        return packet -> Stream.of(types)
                .anyMatch(type -> type.isInstance(packet.payload())
                        || (packet.payload() instanceof ApplyDelta && type.isAssignableFrom(Apply.class)));
    }

    /** Every packet that reveals a decision. */
    static Predicate<Packet> decisions() {
        return ofType(Commit.class, Invalidate.class, Outcome.class);
    }
}

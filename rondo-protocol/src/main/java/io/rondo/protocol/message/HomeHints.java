package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * Reports contended tokens to their replicas, or precedes {@link ForwardedCommands}, {@link CommandResults} or a {@link Refusal}.
 * Requires the feature level of release 0.8.0.
 *
 * @param tokens only select the receiving event loops
 */
public record HomeHints(long[] tokens, List<HomeHint> hints) implements Message.ForTokens {
    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLongs(tokens).writeList(hints, (writer, hint) -> hint.writeTo(writer));
    }

    static HomeHints readFrom(ByteReader buffer) {
        return new HomeHints(buffer.readLongs(), buffer.readList(HomeHint::readFrom));
    }
}

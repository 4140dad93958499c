package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.DeltaCodec;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TxnId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One token's part of a replicated outcome. Its receiver discards the whole outcome, so {@code ArchitectureTest} lets only
 * the classes that hold proof of replication construct one.
 *
 * @param delta {@code part} as {@link DeltaCodec} encodes it, if known. Only an {@link ApplyDelta} carries it to another node.
 */
public record Apply(TokenOutcome part, byte @Nullable [] delta) implements Outcome {
    public Apply(TokenOutcome part) {
        this(part, null);
    }

    /** Replicas need the results only to pass them to a coordinator that lacks them. */
    public Apply withoutResults() {
        return new Apply(part.withResults(List.of()), delta);
    }

    @Override
    public TxnId id() {
        return part.id();
    }

    @Override
    public long micros() {
        return part.micros();
    }

    @Override
    public long[] tokens() {
        return new long[] {part.token()};
    }

    @Override
    public List<byte[]> results() {
        return part.results();
    }

    @Override
    public @Nullable TokenOutcome findPart(long token) {
        return token == part.token() ? part : null;
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        OutcomeCodec.writePart(buffer, part);
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TxnId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Announces that a majority of every shard has synced the {@link StoreOutcome} of a transaction. */
public record OutcomeReplicated(TxnId id, long micros, long[] tokens) implements Outcome {
    @Override
    public List<byte[]> results() {
        return List.of();
    }

    @Override
    public @Nullable TokenOutcome findPart(long token) {
        return null;
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        OutcomeCodec.writeFields(buffer, id, micros, tokens, List.of(), List.of(), true);
    }
}

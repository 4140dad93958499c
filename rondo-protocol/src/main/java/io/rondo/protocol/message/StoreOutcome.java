package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TxnId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole outcome of a transaction with several tokens, which is not known to be replicated. The response is {@link OutcomeStored}.
 *
 * @param effects one for each of {@code tokens}
 */
public record StoreOutcome(TxnId id, long micros, long[] tokens, List<Effect> effects, List<byte[]> results)
        implements Outcome {
    @Override
    public @Nullable TokenOutcome findPart(long token) {
        int index = Arrays.binarySearch(tokens, token);
        return index < 0 ? null : new TokenOutcome(id, micros, effects.get(index), List.of());
    }

    public static StoreOutcome decode(byte[] encoded) {
        return (StoreOutcome) OutcomeCodec.readOutcome(new ByteReader(encoded));
    }

    public byte[] encode() {
        ByteWriter buffer = new ByteWriter();
        writeTo(buffer);
        return buffer.toArray();
    }

    /** The sum of {@link Effect#countBytes}. */
    public long countBytes() {
        long byteCount = 0;
        for (int index = 0; index < effects.size(); index++) {
            byteCount += effects.get(index).countBytes();
        }
        return byteCount;
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        OutcomeCodec.writeFields(buffer, id, micros, tokens, effects, results, false);
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TxnId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The whole outcome of a transaction with several tokens, which is not known to be replicated. The response is {@link OutcomeStored}.
 *
 * @param tokens of a sliced transaction, those that are not omitted
 * @param effects one for each of {@code tokens}
 * @param anchorIndex the index of the anchor of a sliced transaction, or {@link Definition#NO_ANCHOR}. Only that token's replicas get this
 *     message, and the others get {@link StoreParts}.
 */
public record StoreOutcome(
        TxnId id, long micros, long[] tokens, List<Effect> effects, List<byte[]> results, int anchorIndex)
        implements Outcome {
    public StoreOutcome(TxnId id, long micros, long[] tokens, List<Effect> effects, List<byte[]> results) {
        this(id, micros, tokens, effects, results, Definition.NO_ANCHOR);
    }

    /** This outcome of a sliced transaction as its anchor stores it. It has no results, because only their coordinator needs them. */
    public StoreOutcome withAnchor(long anchorToken) {
        return new StoreOutcome(id, micros, tokens, effects, List.of(), Arrays.binarySearch(tokens, anchorToken));
    }

    public long getAnchorToken() {
        return tokens[anchorIndex];
    }

    @Override
    public long[] getDestinationTokens() {
        return id.isSliced() ? new long[] {getAnchorToken()} : tokens;
    }

    /** Whether this message conveys the part of {@code token}, which is one of {@link #tokens}, to its replicas. */
    boolean isSentTo(long token) {
        return !id.isSliced() || token == getAnchorToken();
    }

    /** The parts of a sliced transaction at the ascending {@code indexes}, which exclude the anchor's. */
    public StoreParts selectParts(int[] indexes) {
        return new StoreParts(id, micros, getAnchorToken(), tokens, effects).select(indexes);
    }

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
        if (id.isSliced()) {
            buffer.writeInt(anchorIndex);
        }
    }
}

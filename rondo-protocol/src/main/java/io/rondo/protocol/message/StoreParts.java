package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.TokenOutcome;
import io.rondo.protocol.txn.TxnId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Parts of the decided outcome of a sliced transaction, for tokens other than its anchor. The response is {@link OutcomeStored}.
 *
 * @param effects one for each of {@code tokens}
 */
public record StoreParts(TxnId id, long micros, long anchorToken, long[] tokens, List<Effect> effects)
        implements Message.Sliceable {
    /** The anchor keeps the whole outcome until it is replicated, so the receiver may treat each part as replicated. */
    public Apply toApply(int index) {
        return new Apply(new TokenOutcome(id, micros, effects.get(index), List.of()));
    }

    @Override
    public StoreParts select(int[] indexes) {
        return new StoreParts(
                id,
                micros,
                anchorToken,
                selectTokens(indexes),
                IntStream.of(indexes).mapToObj(effects::get).toList());
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLong(micros).writeLong(anchorToken).writeList(effects, TxnCodec::writeEffect);
    }

    static StoreParts readFrom(ByteReader buffer) {
        TxnId id = TxnCodec.readId(buffer);
        long micros = buffer.readLong();
        long anchorToken = buffer.readLong();
        List<Effect> effects = buffer.readList(TxnCodec::readEffect);
        return new StoreParts(
                id,
                micros,
                anchorToken,
                effects.stream().mapToLong(Effect::token).toArray(),
                effects);
    }
}

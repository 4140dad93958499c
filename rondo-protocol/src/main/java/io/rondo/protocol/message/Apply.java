package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import java.util.List;

/**
 * The outcome of a transaction that committed at {@code micros}.
 *
 * @param effects one for each of {@code tokens}, or none if this only announces {@code isReplicated}
 * @param results one for each command that ran, or none if this is part of the outcome
 * @param isReplicated whether the transaction has one token, or a majority of every shard has synced the outcome. Until
 *     then the outcome only travels whole, because nobody can compute it again once one token has moved on.
 */
public record Apply(
        TxnId id, long micros, long[] tokens, List<Effect> effects, List<byte[]> results, boolean isReplicated)
        implements Message.ForTransaction {
    public Timestamp getTimestamp() {
        return id.toTimestamp(micros);
    }

    /** The part of this outcome that the replicas of the token at {@code index} store. */
    public Apply selectToken(int index) {
        return tokens.length == 1
                ? this
                : new Apply(id, micros, new long[] {tokens[index]}, List.of(effects.get(index)), List.of(), true);
    }

    @Override
    public void writeTo(ByteBuf buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLong(micros);
        Wire.writeLongs(buffer, tokens);
        Wire.writeList(buffer, effects, TxnCodec::writeEffect);
        Wire.writeList(buffer, results, Wire::writeBytes);
        buffer.writeBoolean(isReplicated);
    }

    public static Apply readFrom(ByteBuf buffer) {
        return new Apply(
                TxnCodec.readId(buffer),
                buffer.readLong(),
                Wire.readLongs(buffer),
                Wire.readList(buffer, TxnCodec::readEffect),
                Wire.readList(buffer, Wire::readBytes),
                buffer.readBoolean());
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a promise. Without the definition, {@code tokens} is the one token that the sender knows. A sliced transaction is recovered on
 * one token, and only its requests encode the last two fields.
 *
 * @param hasOutcome whether the sender has the outcome, so that a {@linkplain Acceptance#toReference reference} to it suffices
 * @param minEpoch the epoch in which the anchor's range was forced, or 0
 */
public record Recover(
        TxnId id, long[] tokens, Ballot ballot, @Nullable Definition definition, boolean hasOutcome, int minEpoch)
        implements Message.ForTransaction, Message.Request {
    public Recover(TxnId id, long[] tokens, Ballot ballot, @Nullable Definition definition) {
        this(id, tokens, ballot, definition, false, 0);
    }

    public Recover withDefinition(@Nullable Definition newDefinition) {
        return new Recover(id, tokens, ballot, newDefinition, hasOutcome, minEpoch);
    }

    @Override
    public int epoch() {
        return Math.max(id.getEpoch(), minEpoch);
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLongs(tokens);
        TxnCodec.writeBallot(buffer, ballot);
        buffer.writeNullable(definition, TxnCodec::writeDefinition);
        if (id.isSliced()) {
            buffer.writeBoolean(hasOutcome).writeInt(minEpoch);
        }
    }

    static Recover readFrom(ByteReader buffer) {
        TxnId id = TxnCodec.readId(buffer);
        return new Recover(
                id,
                buffer.readLongs(),
                TxnCodec.readBallot(buffer),
                buffer.readNullable(TxnCodec::readDefinition),
                id.isSliced() && buffer.readBoolean(),
                id.isSliced() ? buffer.readInt() : 0);
    }
}

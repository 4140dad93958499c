package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;
import org.jspecify.annotations.Nullable;

/** Asks for a promise. Without the definition, {@code tokens} is the one token that the sender knows. */
public record Recover(
        TxnId id, long[] tokens, Ballot ballot, @Nullable Definition definition)
        implements Message.ForTransaction, Message.Request {

    @Override
    public void writeTo(ByteBuf buffer) {
        TxnCodec.writeId(buffer, id);
        Wire.writeLongs(buffer, tokens);
        TxnCodec.writeBallot(buffer, ballot);
        Wire.writeNullable(buffer, definition, TxnCodec::writeDefinition);
    }

    static Recover readFrom(ByteBuf buffer) {
        return new Recover(
                TxnCodec.readId(buffer),
                Wire.readLongs(buffer),
                TxnCodec.readBallot(buffer),
                Wire.readNullable(buffer, TxnCodec::readDefinition));
    }
}

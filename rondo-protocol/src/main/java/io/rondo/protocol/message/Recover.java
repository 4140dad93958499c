package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;
import org.jspecify.annotations.Nullable;

/** Asks for a promise. Without the definition, {@code tokens} is the one token that the sender knows. */
public record Recover(
        TxnId id, long[] tokens, Ballot ballot, @Nullable Definition definition)
        implements Message.ForTransaction, Message.Request {

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLongs(tokens);
        TxnCodec.writeBallot(buffer, ballot);
        buffer.writeNullable(definition, TxnCodec::writeDefinition);
    }

    static Recover readFrom(ByteReader buffer) {
        return new Recover(
                TxnCodec.readId(buffer),
                buffer.readLongs(),
                TxnCodec.readBallot(buffer),
                buffer.readNullable(TxnCodec::readDefinition));
    }
}

package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.txn.TxnId;

/** Asks for the rows of one command of a transaction whose input is too large to hold at once. */
public record ReadCommandRows(int commandIndex, ReadRows request) implements Message.ForTransaction {
    @Override
    public TxnId id() {
        return request.id();
    }

    @Override
    public long[] tokens() {
        return request.tokens();
    }

    @Override
    public void writeTo(ByteBuf buffer) {
        request.writeTo(buffer.writeInt(commandIndex));
    }

    static ReadCommandRows readFrom(ByteBuf buffer) {
        return new ReadCommandRows(buffer.readInt(), ReadRows.readFrom(buffer));
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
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
    public void writeTo(ByteWriter buffer) {
        request.writeTo(buffer.writeInt(commandIndex));
    }

    static ReadCommandRows readFrom(ByteReader buffer) {
        return new ReadCommandRows(buffer.readInt(), ReadRows.readFrom(buffer));
    }
}

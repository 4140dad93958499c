package io.rondo.protocol.message;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.txn.TxnId;

/**
 * Asks for the rows of one command of a transaction whose input is too large to hold at once.
 *
 * @param maxBytes what other tokens leave of {@link Command#getMaxInputBytes}, possibly less than nothing. A limit requires message
 *     version 6, and follows the complement of {@code commandIndex} on the wire.
 */
public record ReadCommandRows(int commandIndex, long maxBytes, ReadRows request) implements Message.ForTransaction {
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
        request.writeTo(
                maxBytes == Command.UNLIMITED_INPUT
                        ? buffer.writeInt(commandIndex)
                        : buffer.writeInt(~commandIndex).writeLong(maxBytes));
    }

    static ReadCommandRows readFrom(ByteReader buffer) {
        int index = buffer.readInt();
        return index >= 0
                ? new ReadCommandRows(index, Command.UNLIMITED_INPUT, ReadRows.readFrom(buffer))
                : new ReadCommandRows(~index, buffer.readLong(), ReadRows.readFrom(buffer));
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** The answer to {@link ReadCommandRows}. */
public record CommandRows(int commandIndex, Rows rows) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        rows.writeTo(buffer.writeInt(commandIndex));
    }

    static CommandRows readFrom(ByteReader buffer) {
        return new CommandRows(buffer.readInt(), Rows.readFrom(buffer));
    }
}

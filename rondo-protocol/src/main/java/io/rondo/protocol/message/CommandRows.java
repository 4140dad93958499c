package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/**
 * The answer to {@link ReadCommandRows}.
 *
 * @param isOversized whether the rows exceed the limit of the request, so that {@code rows} has only their label
 */
public record CommandRows(int commandIndex, Rows rows, boolean isOversized) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        rows.writeTo(buffer.writeInt(isOversized ? ~commandIndex : commandIndex));
    }

    static CommandRows readFrom(ByteReader buffer) {
        int index = buffer.readInt();
        return new CommandRows(index < 0 ? ~index : index, Rows.readFrom(buffer), index < 0);
    }
}

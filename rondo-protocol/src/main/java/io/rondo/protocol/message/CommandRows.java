package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;

/** The answer to {@link ReadCommandRows}. */
public record CommandRows(int commandIndex, Rows rows) implements Message.Reply {
    @Override
    public void writeTo(ByteBuf buffer) {
        rows.writeTo(buffer.writeInt(commandIndex));
    }

    static CommandRows readFrom(ByteBuf buffer) {
        return new CommandRows(buffer.readInt(), Rows.readFrom(buffer));
    }
}

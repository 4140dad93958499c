package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Notice;

/** Asks a replica to store the sender's {@link Notice}. */
public record RestartNotice(int range, int epoch, Notice notice) implements Message.ForRange, Message.Request {

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeInt(range);
        buffer.writeInt(epoch);
        TxnCodec.writeNotice(buffer, notice);
    }

    static RestartNotice readFrom(ByteBuf buffer) {
        return new RestartNotice(buffer.readInt(), buffer.readInt(), TxnCodec.readNotice(buffer));
    }
}

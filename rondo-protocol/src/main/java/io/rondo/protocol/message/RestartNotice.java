package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Notice;

/** Asks a replica to store the sender's {@link Notice}. */
public record RestartNotice(int range, int epoch, Notice notice) implements Message.ForRange, Message.Request {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeInt(range);
        buffer.writeInt(epoch);
        TxnCodec.writeNotice(buffer, notice);
    }

    static RestartNotice readFrom(ByteReader buffer) {
        return new RestartNotice(buffer.readInt(), buffer.readInt(), TxnCodec.readNotice(buffer));
    }
}

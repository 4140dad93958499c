package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Bound;

/**
 * Reports how far the sender is complete.
 *
 * @param exceptedMicros the highest barrier that the sender has completed with exceptions
 */
public record Progress(
        int range, int epoch, Bound complete, long exceptedMicros, Bound watermark, boolean isReplyExpected)
        implements Message.ForRange, Message.Durable {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeInt(range);
        buffer.writeInt(epoch);
        TxnCodec.writeBound(buffer, complete);
        buffer.writeLong(exceptedMicros);
        TxnCodec.writeBound(buffer, watermark);
        buffer.writeBoolean(isReplyExpected);
    }

    static Progress readFrom(ByteReader buffer) {
        return new Progress(
                buffer.readInt(),
                buffer.readInt(),
                TxnCodec.readBound(buffer),
                buffer.readLong(),
                TxnCodec.readBound(buffer),
                buffer.readBoolean());
    }
}

package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.TxnRef;
import java.util.List;

/**
 * The union of a majority's {@link BarrierReply} messages.
 *
 * @param drainedEpoch {@code epoch} if no reply had a fence above {@code micros}, otherwise 0
 */
public record BarrierResult(
        int range, int epoch, long micros, int drainedEpoch, long watermarkMicros, List<TxnRef> witnessed)
        implements Message.ForRange {

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeInt(range);
        buffer.writeInt(epoch);
        buffer.writeLong(micros);
        buffer.writeInt(drainedEpoch);
        buffer.writeLong(watermarkMicros);
        Wire.writeList(buffer, witnessed, TxnCodec::writeRef);
    }

    static BarrierResult readFrom(ByteBuf buffer) {
        return new BarrierResult(
                buffer.readInt(),
                buffer.readInt(),
                buffer.readLong(),
                buffer.readInt(),
                buffer.readLong(),
                Wire.readList(buffer, TxnCodec::readRef));
    }
}

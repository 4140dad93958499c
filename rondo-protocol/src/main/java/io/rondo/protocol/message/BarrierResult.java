package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.TxnRef;
import java.util.List;

/**
 * The union of a majority's {@link BarrierReply} messages.
 *
 * @param bound the barrier, with an exception for each token on which a transaction is stuck
 * @param drainedEpoch {@code epoch} if no reply had a fence above the barrier, otherwise 0
 */
public record BarrierResult(BarrierScope scope, Bound bound, int drainedEpoch, Bound watermark, List<TxnRef> witnessed)
        implements Message.ForRange {

    @Override
    public int range() {
        return scope.range();
    }

    @Override
    public int epoch() {
        return scope.epoch();
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        scope.writeTo(buffer);
        TxnCodec.writeBound(buffer, bound);
        buffer.writeInt(drainedEpoch);
        TxnCodec.writeBound(buffer, watermark);
        buffer.writeList(witnessed, TxnCodec::writeRef);
    }

    static BarrierResult readFrom(ByteReader buffer) {
        return new BarrierResult(
                BarrierScope.readFrom(buffer),
                TxnCodec.readBound(buffer),
                buffer.readInt(),
                TxnCodec.readBound(buffer),
                buffer.readList(TxnCodec::readRef));
    }
}

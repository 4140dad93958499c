package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.TxnRef;
import java.util.List;

/** The answer to {@link Barrier}, with every unevicted transaction behind the barrier. */
public record BarrierReply(BarrierScope scope, long micros, long fenceMicros, Bound watermark, List<TxnRef> witnessed)
        implements Message.Reply, Message.Durable {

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
        buffer.writeLong(micros);
        buffer.writeLong(fenceMicros);
        TxnCodec.writeBound(buffer, watermark);
        buffer.writeList(witnessed, TxnCodec::writeRef);
    }

    static BarrierReply readFrom(ByteReader buffer) {
        return new BarrierReply(
                BarrierScope.readFrom(buffer),
                buffer.readLong(),
                buffer.readLong(),
                TxnCodec.readBound(buffer),
                buffer.readList(TxnCodec::readRef));
    }
}

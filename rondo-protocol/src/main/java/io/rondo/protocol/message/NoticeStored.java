package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.TxnRef;
import java.util.List;

/** The answer to {@link RestartNotice}, with the transactions of the older incarnations: those in memory, and a watermark for the rest. */
public record NoticeStored(int range, int incarnation, Bound watermark, List<TxnRef> witnessed)
        implements Message.Reply, Message.Durable {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeInt(range);
        buffer.writeInt(incarnation);
        TxnCodec.writeBound(buffer, watermark);
        buffer.writeList(witnessed, TxnCodec::writeRef);
    }

    static NoticeStored readFrom(ByteReader buffer) {
        return new NoticeStored(
                buffer.readInt(), buffer.readInt(), TxnCodec.readBound(buffer), buffer.readList(TxnCodec::readRef));
    }
}

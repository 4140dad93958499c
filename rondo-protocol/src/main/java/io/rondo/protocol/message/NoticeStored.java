package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.TxnRef;
import java.util.List;

/** The answer to {@link RestartNotice}, with the undecided transactions of the older incarnations. */
public record NoticeStored(int range, int incarnation, List<TxnRef> undecided)
        implements Message.Reply, Message.Durable {

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeInt(range);
        buffer.writeInt(incarnation);
        Wire.writeList(buffer, undecided, TxnCodec::writeRef);
    }

    static NoticeStored readFrom(ByteBuf buffer) {
        return new NoticeStored(buffer.readInt(), buffer.readInt(), Wire.readList(buffer, TxnCodec::readRef));
    }
}

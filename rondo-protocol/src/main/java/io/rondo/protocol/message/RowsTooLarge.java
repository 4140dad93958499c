package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TxnId;

/** Sent in place of {@link Rows} above {@code Settings.maxInputBytes}. The receiver continues with {@link ReadCommandRows}. */
public record RowsTooLarge(TxnId id) implements Message.Reply {
    @Override
    public void writeTo(ByteBuf buffer) {
        TxnCodec.writeId(buffer, id);
    }

    static RowsTooLarge readFrom(ByteBuf buffer) {
        return new RowsTooLarge(TxnCodec.readId(buffer));
    }
}

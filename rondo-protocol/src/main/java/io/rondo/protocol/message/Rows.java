package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import java.util.List;

/**
 * The input of a transaction on one token.
 *
 * @param isExact true in answer to {@link ReadRows}; false if read before the commit, and so possibly outdated
 */
public record Rows(TxnId id, long token, Timestamp label, List<Row> rows, boolean isExact) implements Message.Reply {

    @Override
    public void writeTo(ByteBuf buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLong(token);
        TxnCodec.writeTimestamp(buffer, label);
        Wire.writeList(buffer, rows, RowCodec::writeRow);
        buffer.writeBoolean(isExact);
    }

    static Rows readFrom(ByteBuf buffer) {
        return new Rows(
                TxnCodec.readId(buffer),
                buffer.readLong(),
                TxnCodec.readTimestamp(buffer),
                Wire.readList(buffer, RowCodec::readRow),
                buffer.readBoolean());
    }
}

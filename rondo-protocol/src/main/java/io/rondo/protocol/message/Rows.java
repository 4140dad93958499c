package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.TxnCodec;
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
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLong(token);
        TxnCodec.writeTimestamp(buffer, label);
        buffer.writeList(rows, RowCodec::writeRow);
        buffer.writeBoolean(isExact);
    }

    static Rows readFrom(ByteReader buffer) {
        return new Rows(
                TxnCodec.readId(buffer),
                buffer.readLong(),
                TxnCodec.readTimestamp(buffer),
                buffer.readList(RowCodec::readRow),
                buffer.readBoolean());
    }
}

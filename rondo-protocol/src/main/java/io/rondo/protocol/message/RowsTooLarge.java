package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TxnId;

/** Sent in place of {@link Rows} above {@code Settings.maxInputBytes}. The receiver continues with {@link ReadCommandRows}. */
public record RowsTooLarge(TxnId id) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
    }

    static RowsTooLarge readFrom(ByteReader buffer) {
        return new RowsTooLarge(TxnCodec.readId(buffer));
    }
}

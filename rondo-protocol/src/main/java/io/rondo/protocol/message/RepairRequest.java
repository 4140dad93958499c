package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.Frontiers;

/** Asks for the rows of {@code span}, once they include all that the sender has {@code applied}. */
public record RepairRequest(int range, int epoch, long requestId, Span span, Frontiers applied)
        implements Message.ForRange {

    @Override
    public void writeTo(ByteWriter buffer) {
        RowCodec.writeSpan(buffer.writeInt(range).writeInt(epoch).writeLong(requestId), span);
        TxnCodec.writeFrontiers(buffer, applied);
    }

    static RepairRequest readFrom(ByteReader buffer) {
        return new RepairRequest(
                buffer.readInt(),
                buffer.readInt(),
                buffer.readLong(),
                RowCodec.readSpan(buffer),
                TxnCodec.readFrontiers(buffer));
    }
}

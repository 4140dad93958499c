package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Bound;
import java.util.List;

/**
 * Part of a copy of a range. After the last, the receiver's rows equal the source's at one instant.
 *
 * @param copyId identifies the source's state of the session, which a repeated first request can create a second time
 * @param applied the next outcomes that the source has applied
 * @param rows the next rows of a snapshot, which are written after {@code applied}
 * @param complete the source's value at that instant, like {@code drainedEpoch}
 */
public record CatchUpChunk(
        long sessionId,
        long copyId,
        int chunkIndex,
        boolean isSnapshot,
        Bound watermark,
        AppliedOutcomes applied,
        List<Write.Put> rows,
        boolean isLast,
        Bound complete,
        int drainedEpoch)
        implements Message.Reply {
    @Override
    public int epoch() {
        return applied.getEpoch();
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(sessionId);
        buffer.writeLong(copyId);
        buffer.writeInt(chunkIndex);
        buffer.writeBoolean(isSnapshot);
        TxnCodec.writeBound(buffer, watermark);
        applied.writeTo(buffer);
        buffer.writeList(rows, RowCodec::writeWrite);
        buffer.writeBoolean(isLast);
        TxnCodec.writeBound(buffer, complete);
        buffer.writeInt(drainedEpoch);
    }

    static CatchUpChunk readFrom(ByteReader buffer) {
        return new CatchUpChunk(
                buffer.readLong(),
                buffer.readLong(),
                buffer.readInt(),
                buffer.readBoolean(),
                TxnCodec.readBound(buffer),
                AppliedOutcomes.readFrom(buffer),
                buffer.readList(input -> (Write.Put) RowCodec.readWrite(input)),
                buffer.readBoolean(),
                TxnCodec.readBound(buffer),
                buffer.readInt());
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.TxnRef;
import java.util.List;

/** The answer to {@link Survey}: the fence, the transactions in memory, and a watermark for the rest. */
public record SurveyReply(
        int range, int incarnation, long fenceMicros, int fenceEpoch, Bound watermark, List<Entry> entries)
        implements Message.Reply, Message.Durable {
    /** One transaction on one token. {@code micros} is the highest timestamp that the replica has witnessed for it. */
    public record Entry(TxnRef ref, long micros, Ballot promised, boolean isApplied) {
        void writeTo(ByteWriter buffer) {
            TxnCodec.writeRef(buffer, ref);
            buffer.writeLong(micros);
            TxnCodec.writeBallot(buffer, promised);
            buffer.writeBoolean(isApplied);
        }

        static Entry readFrom(ByteReader buffer) {
            return new Entry(
                    TxnCodec.readRef(buffer), buffer.readLong(), TxnCodec.readBallot(buffer), buffer.readBoolean());
        }
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeInt(range);
        buffer.writeInt(incarnation);
        buffer.writeLong(fenceMicros);
        buffer.writeInt(fenceEpoch);
        TxnCodec.writeBound(buffer, watermark);
        buffer.writeList(entries, (output, entry) -> entry.writeTo(output));
    }

    static SurveyReply readFrom(ByteReader buffer) {
        return new SurveyReply(
                buffer.readInt(),
                buffer.readInt(),
                buffer.readLong(),
                buffer.readInt(),
                TxnCodec.readBound(buffer),
                buffer.readList(Entry::readFrom));
    }
}

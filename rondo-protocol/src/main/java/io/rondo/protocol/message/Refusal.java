package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.TxnId;

/** Says why a replica does not answer {@link PreAccept}, {@link Accept} or {@link Recover} for one token. */
public record Refusal(TxnId id, Ballot ballot, long token, Reason reason, long value) implements Message.Reply {
    public enum Reason {
        /** The replica has promised a higher ballot, whose round is {@code value}. */
        PREEMPTED,
        /** The transaction is below the fence {@code value}, or its coordinator has restarted. */
        FENCED,
        /** The range has other replicas since the epoch {@code value}. */
        STALE_EPOCH,
        /** The replica has not finished its restart handshake, or lacks the rows that {@link ReadRows} asks for. */
        NOT_READY,
        /** A command was derived from a schema version below the replica's schema fence. */
        STALE_SCHEMA,
        /** The transaction is below the watermark: applied and evicted, or invalid. The fence is {@code value}. */
        NO_RECORD,
        /** The token waits for a transaction that is stuck on another range. A retry should wait {@code value} microseconds. */
        BLOCKED,
        /** The replica has no memory for the range. A retry should wait {@code value} microseconds. Since version 5. */
        FULL
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        TxnCodec.writeBallot(buffer, ballot);
        buffer.writeLong(token);
        buffer.writeByte(reason.ordinal());
        buffer.writeLong(value);
    }

    static Refusal readFrom(ByteReader buffer) {
        return new Refusal(
                TxnCodec.readId(buffer),
                TxnCodec.readBallot(buffer),
                buffer.readLong(),
                Reason.values()[buffer.readByte()],
                buffer.readLong());
    }
}

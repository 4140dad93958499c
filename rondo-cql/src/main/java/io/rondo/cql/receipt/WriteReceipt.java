package io.rondo.cql.receipt;

import io.rondo.cql.bytes.KeySpace;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.metadata.Refusal;
import io.rondo.cql.metadata.WriteStamp;
import io.rondo.cql.metadata.WriteStamp.Renewal;
import io.rondo.cql.receipt.StampedWriteCommand.EarlierResponse;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is stored under the hash of a {@link WriteStamp}, in the first token of the write.
 *
 * @param commitMicros the commit timestamp of the last write that ran or replaced {@code origin}
 * @param origin that of the first write with the highest driver timestamp
 * @param rowDigest of the rows that the last write that ran has read, as it left them, and of how the schema bound that write
 * @param isApplied whether the write with the highest driver timestamp that ran was applied
 * @param burstLength counts writes that followed each other within {@link #BURST_GAP_MICROS}. Of a prepared statement, it counts
 *     only those of one batch and the refusals of higher timestamps since, until they show that it is sent concurrently.
 * @param retryPermits one for each write with a higher timestamp that was refused since the last run
 */
record WriteReceipt(
        long commitMicros,
        WriteOrigin origin,
        long rowDigest,
        boolean isApplied,
        int burstLength,
        List<RetryPermit> retryPermits) {
    /** A retry reaches the same coordinator, with no lower timestamp than that of the refused write. */
    record RetryPermit(int nodeId, long minTimestamp) {
        boolean matchesStamp(WriteStamp stamp) {
            return stamp.origin().nodeId() == nodeId && stamp.getTimestamp() >= minTimestamp;
        }
    }

    private static final long BURST_GAP_MICROS = 1_000_000;

    /** Writes that commit within this time are concurrent, since a round trip and a sync take longer. */
    private static final long BATCH_GAP_MICROS = 100;

    /** In a longer burst, the client sends equal writes concurrently, which overtake each other without being copies. */
    private static final int MAX_COPY_COUNT = 3;

    /** Between two runs, the copies of two sequential requests can be refused. */
    private static final int MAX_REFUSAL_COUNT = 2 * MAX_COPY_COUNT + 2;

    /** The Java driver's timeout, before which a speculative execution starts. */
    private static final long MAX_SPECULATION_DELAY_MICROS = 2_000_000;

    private static final WriteReceipt ABSENT =
            new WriteReceipt(0, new WriteOrigin(0, 0, 0, Long.MIN_VALUE), 0, false, 0, List.of());

    static byte[] getKey(long token, long hash) {
        return Writers.create(Keys.TOKEN_LENGTH + 1 + Long.BYTES)
                .writeLong(Keys.toOrderedBits(token))
                .writeByte(KeySpace.WRITE_RECEIPT)
                .writeLong(hash)
                .toArray();
    }

    static WriteReceipt decode(byte @Nullable [] encoded) {
        if (encoded == null) {
            return ABSENT;
        }
        ByteReader reader = new ByteReader(encoded);
        return new WriteReceipt(
                reader.readLong(),
                WriteStamp.readOrigin(reader),
                reader.readLong(),
                reader.readBoolean(),
                reader.readByte(),
                Stream.generate(() -> new RetryPermit(reader.readInt(), reader.readLong()))
                        .limit(reader.getRemaining() / (Integer.BYTES + Long.BYTES))
                        .toList());
    }

    byte[] encode() {
        ByteWriter writer = WriteStamp.writeOrigin(Writers.takeScratch().writeLong(commitMicros), origin)
                .writeLong(rowDigest)
                .writeBoolean(isApplied)
                .writeByte(Math.min(burstLength, MAX_REFUSAL_COUNT));
        retryPermits.forEach(permit -> writer.writeInt(permit.nodeId()).writeLong(permit.minTimestamp()));
        return Writers.releaseToArray(writer);
    }

    /** How the write with {@code stamp} is refused if it would undo another, or null if it is no copy. */
    @Nullable
    Refusal findSuspicion(WriteStamp stamp, EarlierResponse earlierResponse, long timestampMicros) {
        if (earlierResponse == EarlierResponse.POSSIBLY_LOST) {
            return Refusal.UNANSWERED;
        }
        if (matchesStamp(stamp, timestampMicros)) {
            return hasSameTimestamp(stamp) ? Refusal.DUPLICATE : Refusal.SUPERSEDED;
        }
        if (!mayPrecedeCopy(stamp)) {
            return null;
        }
        if (earlierResponse == EarlierResponse.UNCHECKED) {
            return Refusal.UNCHECKED_RESPONSE;
        }
        return mayBeAbandoned(stamp, timestampMicros) ? Refusal.POSSIBLY_ABANDONED : null;
    }

    WriteReceipt recordRefusal(Refusal refusal, WriteStamp stamp, long timestampMicros) {
        return switch (refusal) {
            case SUPERSEDED -> recordSuperseded(stamp, timestampMicros);
            case UNANSWERED -> replaceOrigin(stamp, timestampMicros);
            case POSSIBLY_ABANDONED -> permitRetry(stamp);
            default -> this;
        };
    }

    /** Makes the write of {@link #origin} a duplicate of one on the connection of {@code stamp}. */
    WriteReceipt replaceConnection(WriteStamp stamp) {
        WriteOrigin other = stamp.origin();
        return new WriteReceipt(
                commitMicros,
                new WriteOrigin(other.nodeId(), other.incarnation(), other.connectionId(), origin.timestamp()),
                rowDigest,
                isApplied,
                burstLength,
                retryPermits);
    }

    /** Whether the write with {@code stamp} may be a copy that the driver sent no later than one that has run. */
    private boolean matchesStamp(WriteStamp stamp, long timestampMicros) {
        if (hasSameTimestamp(stamp)) {
            return !hasConnection(stamp);
        }
        return stamp.getTimestamp() < origin.timestamp()
                && (!isSentConcurrently(stamp) || isLate(stamp, timestampMicros));
    }

    /** A timestamp that is part of the hash has matched, although {@link #origin} may hold the one from before a renewal. */
    private boolean hasSameTimestamp(WriteStamp stamp) {
        return stamp.renewal() == Renewal.RARE ? !equals(ABSENT) : stamp.getTimestamp() == origin.timestamp();
    }

    /** Whether the write with {@code stamp} may be a copy that the driver sent after the write of {@link #origin}. */
    private boolean mayPrecedeCopy(WriteStamp stamp) {
        return stamp.renewal() != Renewal.RARE
                && stamp.getTimestamp() > origin.timestamp()
                && mayBeOfSameRequest(stamp)
                && retryPermits.stream().noneMatch(permit -> permit.matchesStamp(stamp));
    }

    /** Whether the write with {@code stamp} and that of {@link #origin} may be copies of one request, in either order. */
    boolean mayBeOfSameRequest(WriteStamp stamp) {
        return !hasConnection(stamp) && stamp.getTimestamp() - WriteStamp.MAX_RESEND_DELAY_MICROS < origin.timestamp();
    }

    /** Whether a copy with a higher timestamp may be a speculative execution that the driver abandoned when it got the first response. */
    private boolean mayBeAbandoned(WriteStamp stamp, long timestampMicros) {
        long delayMicros = stamp.getTimestamp() - origin.timestamp();
        // Not every retry policy resends the refusal of an unprepared write, so that needs a sign of delay.
        long maxDelayMicros = stamp.renewal() == Renewal.ALWAYS_PREPARED
                ? MAX_SPECULATION_DELAY_MICROS
                : (timestampMicros - commitMicros) / 2;
        return isLate(stamp, timestampMicros) || (delayMicros < maxDelayMicros && !isSentConcurrently(stamp));
    }

    WriteReceipt recordRun(WriteStamp stamp, long timestampMicros, long newRowDigest, boolean isNewWriteApplied) {
        int length = timestampMicros - commitMicros < BURST_GAP_MICROS ? burstLength + 1 : 1;
        return new WriteReceipt(
                timestampMicros,
                stamp.getTimestamp() > origin.timestamp() ? stamp.origin() : origin,
                newRowDigest,
                stamp.getTimestamp() >= origin.timestamp() ? isNewWriteApplied : isApplied,
                stamp.renewal() == Renewal.ALWAYS_PREPARED
                                && length <= MAX_REFUSAL_COUNT
                                && !isInSameBatch(timestampMicros)
                        ? 0
                        : length,
                List.of());
    }

    /** Lets the retry of a write that was refused as possibly abandoned run. */
    private WriteReceipt permitRetry(WriteStamp stamp) {
        List<RetryPermit> permits = Stream.concat(
                        Stream.of(new RetryPermit(stamp.origin().nodeId(), stamp.getTimestamp())),
                        retryPermits.stream())
                .limit(MAX_REFUSAL_COUNT)
                .toList();
        return new WriteReceipt(commitMicros, origin, rowDigest, isApplied, burstLength + 1, permits);
    }

    /** A retry on any connection is then compared with the refused write, and so is not refused for the same reason. */
    private WriteReceipt replaceOrigin(WriteStamp stamp, long timestampMicros) {
        return stamp.getTimestamp() > origin.timestamp()
                ? new WriteReceipt(timestampMicros, stamp.origin(), rowDigest, isApplied, burstLength, retryPermits)
                : this;
    }

    private WriteReceipt recordSuperseded(WriteStamp stamp, long timestampMicros) {
        return stamp.renewal() == Renewal.ALWAYS_PREPARED && !isInSameBatch(timestampMicros)
                ? this
                : new WriteReceipt(commitMicros, origin, rowDigest, isApplied, burstLength + 1, retryPermits);
    }

    private boolean isInSameBatch(long timestampMicros) {
        return timestampMicros - commitMicros < BATCH_GAP_MICROS;
    }

    private boolean hasConnection(WriteStamp stamp) {
        return stamp.origin().connectionId() == origin.connectionId();
    }

    private boolean isSentConcurrently(WriteStamp stamp) {
        return burstLength >= (stamp.renewal() == Renewal.ALWAYS_PREPARED ? MAX_REFUSAL_COUNT : MAX_COPY_COUNT);
    }

    boolean isLate(WriteStamp stamp, long timestampMicros) {
        return getDelayMicros(stamp, timestampMicros) > WriteStamp.MAX_REORDERING_MICROS;
    }

    /** How much longer the write with {@code stamp} has taken from its driver to its commit than that of {@link #origin}. */
    long getDelayMicros(WriteStamp stamp, long timestampMicros) {
        return (origin.timestamp() - stamp.getTimestamp()) + (timestampMicros - commitMicros);
    }
}

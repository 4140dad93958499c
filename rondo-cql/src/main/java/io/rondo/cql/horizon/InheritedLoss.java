package io.rondo.cql.horizon;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.Ranges;
import java.util.BitSet;
import java.util.function.LongPredicate;

/**
 * A recovery with data loss in a cluster from whose backup this one was restored.
 *
 * @param micros a time that follows every lost transaction
 * @param ranges the ranges of that cluster
 * @param lostRanges the indexes of those that were recovered; never modified
 * @param restoreMicros the time of a later restore, which precedes {@code micros} if a fast clock has dated the recovery
 */
public record InheritedLoss(long micros, Ranges ranges, BitSet lostRanges, long restoreMicros) {
    public InheritedLoss(long micros, Ranges ranges, BitSet lostRanges) {
        this(micros, ranges, lostRanges, Long.MAX_VALUE);
    }

    public static InheritedLoss read(ByteReader reader) {
        return new InheritedLoss(
                reader.readLong(),
                new Ranges(reader.readVarint()),
                BitSet.valueOf(reader.readBytes()),
                reader.readLong());
    }

    public void write(ByteWriter writer) {
        writer.writeLong(micros)
                .writeVarint(ranges.dataRangeCount())
                .writeBytes(lostRanges.toByteArray())
                .writeLong(restoreMicros);
    }

    InheritedLoss withRestoreMicros(long nowMicros) {
        return new InheritedLoss(micros, ranges, lostRanges, Math.min(restoreMicros, nowMicros));
    }

    /** A time in the future applies only to IDs near it, which the same fast clock may have created. */
    long getEffectiveMicros(LongPredicate isIdPastRetention) {
        return isIdPastRetention.test(micros) ? Math.min(micros, restoreMicros) : micros;
    }

    boolean containsToken(long token) {
        return lostRanges.get(ranges.getRange(token));
    }
}

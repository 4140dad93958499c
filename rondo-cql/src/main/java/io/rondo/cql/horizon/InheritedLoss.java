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
 * @param foundingMicros the time at which the clock of that cluster started, or 0 if it is unknown
 * @param ranges the ranges of that cluster
 * @param lostRanges the indexes of those that were recovered; never modified
 * @param restoreMicros the time of a later restore, which precedes {@code micros} if a fast clock has dated the recovery
 */
public record InheritedLoss(long micros, long foundingMicros, Ranges ranges, BitSet lostRanges, long restoreMicros) {
    public InheritedLoss(long micros, long foundingMicros, Ranges ranges, BitSet lostRanges) {
        this(micros, foundingMicros, ranges, lostRanges, Long.MAX_VALUE);
    }

    public static InheritedLoss read(ByteReader reader) {
        return new InheritedLoss(
                reader.readLong(),
                reader.readLong(),
                new Ranges(reader.readVarint()),
                BitSet.valueOf(reader.readBytes()),
                reader.readLong());
    }

    public void write(ByteWriter writer) {
        writer.writeLong(micros)
                .writeLong(foundingMicros)
                .writeVarint(ranges.dataRangeCount())
                .writeBytes(lostRanges.toByteArray())
                .writeLong(restoreMicros);
    }

    InheritedLoss withRestoreMicros(long nowMicros) {
        return new InheritedLoss(micros, foundingMicros, ranges, lostRanges, Math.min(restoreMicros, nowMicros));
    }

    /** A time in the future applies only to the IDs that the same fast clock may have created since the founding. */
    long getEffectiveMicros(LongPredicate isIdPastRetention) {
        return isIdPastRetention.test(Math.min(micros, foundingMicros)) ? Math.min(micros, restoreMicros) : micros;
    }

    boolean containsToken(long token) {
        return lostRanges.get(ranges.getRange(token));
    }
}

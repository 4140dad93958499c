package io.rondo.cql.horizon;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.Ranges;
import java.util.BitSet;

/**
 * A recovery with data loss in a cluster from whose backup this one was restored.
 *
 * @param micros a time that follows every lost transaction
 * @param ranges the ranges of that cluster
 * @param lostRanges the indexes of those that were recovered; never modified
 */
public record InheritedLoss(long micros, Ranges ranges, BitSet lostRanges) {
    public static InheritedLoss read(ByteReader reader) {
        return new InheritedLoss(
                reader.readLong(), new Ranges(reader.readVarint()), BitSet.valueOf(reader.readBytes()));
    }

    public void write(ByteWriter writer) {
        writer.writeLong(micros).writeVarint(ranges.dataRangeCount()).writeBytes(lostRanges.toByteArray());
    }

    boolean containsToken(long token) {
        return lostRanges.get(ranges.getRange(token));
    }
}

package io.rondo.server.backup;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.RowEncoder;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.ring.ClockGaps;
import java.util.stream.LongStream;

/** Changes the TTL of restored cells so that the clock gaps of the target give the expiry that those of the source gave. */
public record GapConversion(ClockGaps source, ClockGaps target) {
    private static final long MICROS_PER_SECOND = 1_000_000;

    /** @param shiftMicros by which the write times of the table row {@code encoded} have already been moved */
    byte[] convertRow(byte[] encoded, long shiftMicros) {
        if ((source.gaps().isEmpty() && target.gaps().isEmpty()) || !StoredRow.hasTtl(encoded)) {
            return encoded;
        }
        RowEncoder encoder = new RowEncoder();
        for (Cell cell : StoredRow.decodeAll(encoded).getAllCells()) {
            encoder.addCell(cell.getTtlSeconds() == 0 ? cell : convertCell(cell, shiftMicros));
        }
        return encoder.toArray();
    }

    /** Keeps the write time if a TTL gives the expiry with it, at most a second late. Otherwise the cell precedes every outage. */
    private Cell convertCell(Cell cell, long shiftMicros) {
        long writeMicros = cell.getWriteMicros();
        long expiryMicros = shiftMicros
                + source.computeExpiryMicros(writeMicros - shiftMicros, cell.getTtlSeconds() * MICROS_PER_SECOND);
        for (int gapCount = 0; gapCount <= target.gaps().size(); gapCount++) {
            long sparedMicros = new ClockGaps(target.gaps().subList(0, gapCount))
                            .computeExpiryMicros(writeMicros, expiryMicros - writeMicros)
                    - expiryMicros;
            Cell converted = copyWithTimes(cell, writeMicros, expiryMicros - sparedMicros);
            long delayMicros = target.computeExpiryMicros(writeMicros, converted.getTtlSeconds() * MICROS_PER_SECOND)
                    - expiryMicros;
            if (delayMicros >= 0 && delayMicros < MICROS_PER_SECOND) {
                return converted;
            }
        }
        long earlierMicros = LongStream.concat(
                        LongStream.of(writeMicros), target.gaps().stream().mapToLong(ClockGaps.Gap::outageMicros))
                .min()
                .orElseThrow();
        return copyWithTimes(cell, earlierMicros, expiryMicros);
    }

    private static Cell copyWithTimes(Cell cell, long writeMicros, long endMicros) {
        int ttlSeconds = Math.clamp(Math.ceilDiv(endMicros - writeMicros, MICROS_PER_SECOND), 1, Integer.MAX_VALUE);
        return new Cell(cell.getColumnId(), cell.getKey(), cell.getValue(), writeMicros, ttlSeconds);
    }
}

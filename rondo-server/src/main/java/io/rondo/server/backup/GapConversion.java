package io.rondo.server.backup;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.RowEncoder;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.ring.ClockGaps;

/** Adds the clock gaps of the source to the TTLs of restored cells. The target of a restore has no gaps. */
public record GapConversion(ClockGaps source) {
    private static final long MICROS_PER_SECOND = 1_000_000;

    /** @param shiftMicros by which the write times of the table row {@code encoded} have already been moved */
    byte[] convertRow(byte[] encoded, long shiftMicros) {
        if (source.gaps().isEmpty() || !StoredRow.hasTtl(encoded)) {
            return encoded;
        }
        RowEncoder encoder = new RowEncoder();
        for (Cell cell : StoredRow.decodeAll(encoded).getAllCells()) {
            encoder.addCell(cell.getTtlSeconds() == 0 ? cell : convertCell(cell, shiftMicros));
        }
        return encoder.toArray();
    }

    /** Keeps the write time, and rounds the expiry up to a whole second after it. */
    private Cell convertCell(Cell cell, long shiftMicros) {
        long writeMicros = cell.getWriteMicros() - shiftMicros;
        long ttlMicros =
                source.computeExpiryMicros(writeMicros, cell.getTtlSeconds() * MICROS_PER_SECOND) - writeMicros;
        int ttlSeconds = Math.clamp(Math.ceilDiv(ttlMicros, MICROS_PER_SECOND), 1, Integer.MAX_VALUE);
        return new Cell(cell.getColumnId(), cell.getKey(), cell.getValue(), cell.getWriteMicros(), ttlSeconds);
    }
}

package io.rondo.cql.command;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.ClockGaps;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The function {@code ttl} or {@code writetime} of a column. */
public record CellTime(int rowIndex, int columnId, boolean isTtl) implements Operand.OfColumn {
    private static final int MICROS_PER_SECOND = 1_000_000;

    /** The result of the function for the newest of {@code cells}, which are live at {@code timeMicros}. */
    public static byte @Nullable [] computeValue(List<Cell> cells, boolean isTtl, long timeMicros, ClockGaps gaps) {
        Cell cell = cells.stream()
                .max(Comparator.comparingLong(Cell::getWriteMicros))
                .orElse(null);
        if (cell == null || (isTtl && cell.getTtlSeconds() == 0)) {
            return null;
        }
        return isTtl
                ? Values.ofInt(Math.clamp(
                        Math.ceilDiv(getRemainingMicros(cell, timeMicros, gaps), MICROS_PER_SECOND),
                        1,
                        Limits.MAX_TTL_SECONDS))
                : Values.ofLong(cell.getWriteMicros());
    }

    @Override
    public @Nullable ByteView getValue(StoredRow row, InitialRows rows) {
        List<Cell> cells = row.getCells(columnId);
        rows.getSteps().addSteps((long) ColumnReference.LOOKUP_STEPS + cells.size());
        byte[] value = computeValue(cells, isTtl, rows.getTimestampMicros(), rows.getClockGaps());
        if (isTtl && value != null) {
            rows.getResolver().setTtlSource(cells.getFirst());
        }
        return ByteView.ofNullable(value);
    }

    /**
     * By how much a write with the {@code ttl} of {@code cell} would outlive it, because that function rounds up.
     *
     * @param countsAnnouncedGap whether to add the clock gap that the stored TTL of {@code cell} includes, and that the write adds again
     */
    static long computeExcessMicros(Cell cell, boolean countsAnnouncedGap, InitialRows rows) {
        ClockGaps gaps = rows.getClockGaps();
        long gapSeconds = countsAnnouncedGap ? gaps.computeStoredTtlSeconds(1, cell.getWriteMicros()) - 1 : 0;
        return gapSeconds * MICROS_PER_SECOND
                + Math.floorMod(-getRemainingMicros(cell, rows.getTimestampMicros(), gaps), MICROS_PER_SECOND);
    }

    private static long getRemainingMicros(Cell cell, long timeMicros, ClockGaps gaps) {
        return Math.min(
                cell.getRemainingMicros(timeMicros, gaps), cell.getRemainingMicros(cell.getWriteMicros(), gaps));
    }

    @Override
    public void write(ByteWriter writer) {
        Tag.CELL_TIME
                .writeTo(writer)
                .writeVarint(rowIndex)
                .writeVarint(columnId)
                .writeBoolean(isTtl);
    }
}

package io.rondo.workload.check;

import com.datastax.oss.driver.api.core.cql.Row;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;

/** Checks the count, order, content and freshness of rows read from a table that plain writes overwrite. Thread-safe. */
public final class RowChecker {
    private final RowLayout layout;
    private final Violations violations;
    private final OverwriteChecker overwrites;

    /** See {@link OverwriteChecker} for the writer IDs. */
    public RowChecker(RowLayout layout, long writerId, Set<Long> finishedWriterIds, Violations violations) {
        this.layout = layout;
        this.violations = violations;
        this.overwrites = new OverwriteChecker(
                layout.countAllRows(), writerId, finishedWriterIds, layout::describeRow, violations);
    }

    /** Registers a write that is about to be sent. */
    public PendingWrite beginWrite(int partition, int row) {
        return new PendingWrite(partition, row);
    }

    /** Registers a read of {@code count} consecutive rows from {@code firstRow} that is about to be sent. */
    public PendingRead beginRead(int partition, int firstRow, int count, boolean reversed) {
        return new PendingRead(partition, firstRow, count, reversed ? -1 : 1);
    }

    /** Returns whether a write of this generator to the row is known to have taken effect. */
    public boolean isWritten(int partition, int row) {
        return overwrites.getFloor(layout.getRowIndex(partition, row)) > 0;
    }

    public boolean hasUnknownWrites() {
        return overwrites.hasUnknownWrites();
    }

    /** A write in flight. It must be either acknowledged or failed, once. */
    public final class PendingWrite {
        private final int partition;
        private final int row;
        private final Payload payload;

        private PendingWrite(int partition, int row) {
            this.partition = partition;
            this.row = row;
            this.payload = overwrites.beginWrite(layout.getRowIndex(partition, row));
        }

        public ByteBuffer encodePayload() {
            return layout.encodePayload(payload, partition, row);
        }

        public void acknowledge() {
            overwrites.acknowledgeWrite(layout.getRowIndex(partition, row));
        }

        public void fail(boolean mayHaveApplied) {
            overwrites.failWrite(layout.getRowIndex(partition, row), payload, mayHaveApplied);
        }
    }

    /** A read in flight, whose result columns are the row number and the payload. */
    public final class PendingRead {
        private final int partition;
        private final int firstRow;
        private final int step;
        private final int[] floors;

        private PendingRead(int partition, int firstRow, int count, int step) {
            this.partition = partition;
            this.firstRow = firstRow;
            this.step = step;
            this.floors = new int[count];
            for (int index = 0; index < count; index++) {
                floors[index] = overwrites.getFloor(layout.getRowIndex(partition, firstRow + index * step));
            }
        }

        /** Checks a result that must hold all the rows. */
        public void checkRows(List<Row> rows) {
            checkPage(rows, true);
        }

        /** Checks a page, which may end early unless it is the last. */
        public void checkPage(List<Row> rows, boolean isLastPage) {
            if (rows.size() > floors.length || (isLastPage && rows.size() < floors.length)) {
                violations.add("Read from row " + firstRow + " of partition " + layout.getKey(partition) + " returned "
                        + rows.size() + " rows, expected " + floors.length);
                return;
            }
            for (int index = 0; index < rows.size(); index++) {
                checkRow(firstRow + index * step, floors[index], rows.get(index));
            }
        }

        private void checkRow(int expectedRow, int floor, Row row) {
            int rowIndex = layout.getRowIndex(partition, expectedRow);
            Payload payload =
                    Payload.decode(row.getBytesUnsafe(1), layout.getKey(partition), expectedRow, layout.payloadBytes());
            if (row.getInt(0) != expectedRow) {
                violations.add("Expected " + layout.describeRow(rowIndex) + ", but got row " + row.getInt(0));
            } else if (payload == null) {
                violations.add("The payload of " + layout.describeRow(rowIndex) + " was not written for that row");
            } else {
                overwrites.checkRead(rowIndex, floor, payload);
            }
        }
    }
}

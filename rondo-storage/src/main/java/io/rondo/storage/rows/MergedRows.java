package io.rondo.storage.rows;

import io.rondo.protocol.row.Row;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Supplies the rows of an interval after the writes of a buffer, and then null. */
final class MergedRows implements Supplier<@Nullable Row> {
    private final Supplier<@Nullable Row> olderRows;
    private final DeletedIntervals deletedIntervals;
    private final EntryCursor cursor;
    private final boolean isReversed;
    private @Nullable Row olderRow;
    private boolean hasEntry;

    /** @param olderRows supplies the rows before the writes in the same way */
    MergedRows(Supplier<@Nullable Row> olderRows, WriteBuffer buffer, byte[] start, byte[] end, boolean isReversed) {
        this.olderRows = olderRows;
        this.isReversed = isReversed;
        deletedIntervals = buffer.getDeletedIntervals();
        cursor = buffer.createCursor(start, end, isReversed);
        olderRow = olderRows.get();
        hasEntry = cursor.advance();
    }

    @Override
    public @Nullable Row get() {
        Row row = null;
        while (row == null && (hasEntry || olderRow != null)) {
            int order = compareEntryToOlderRow();
            row = order >= 0 ? takeOlderRow() : null;
            row = order <= 0 ? takeEntry() : row;
        }
        return row;
    }

    /** In the direction of the read. Whichever is exhausted comes last. */
    private int compareEntryToOlderRow() {
        if (!hasEntry || olderRow == null) {
            return hasEntry ? -1 : 1;
        }
        int order = cursor.getArena().compareKey(cursor.getEntry(), olderRow.key());
        return isReversed ? -order : order;
    }

    private @Nullable Row takeOlderRow() {
        Row row = olderRow;
        olderRow = olderRows.get();
        return row != null && deletedIntervals.findContaining(row.key()) == null ? row : null;
    }

    private @Nullable Row takeEntry() {
        EntryArena entries = cursor.getArena();
        int entry = cursor.getEntry();
        hasEntry = cursor.advance();
        return entries.isDeleted(entry) ? null : new Row(entries.getKey(entry), entries.getValue(entry));
    }
}

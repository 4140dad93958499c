package io.rondo.cql.command;

import io.rondo.cql.row.StoredRow;
import java.util.ArrayList;
import java.util.List;

/** Reusable rows for one command at a time. */
final class RowPool {
    private static final int MAX_POOLED_ROWS = 128;

    private final List<StoredRow> rows = new ArrayList<>();
    private int usedCount;

    /** An empty row, valid until {@link #clear}. */
    StoredRow allocate() {
        if (usedCount == MAX_POOLED_ROWS) {
            return new StoredRow();
        }
        if (usedCount == rows.size()) {
            rows.add(new StoredRow());
        }
        return rows.get(usedCount++);
    }

    void clear() {
        while (usedCount > 0) {
            rows.get(--usedCount).clear();
        }
    }
}

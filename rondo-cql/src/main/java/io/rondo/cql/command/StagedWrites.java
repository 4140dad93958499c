package io.rondo.cql.command;

import io.rondo.cql.row.Limits;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The changes of one command, held back from the workspace until none of its mutations can fail. */
final class StagedWrites {
    private final NavigableMap<byte[], StoredRow> rows = new TreeMap<>(Keys.ORDER);
    private final List<Write.DeleteInterval> deletedIntervals = new ArrayList<>();
    private final List<Write> rowWrites = new ArrayList<>();
    private final RowPool rowPool;

    StagedWrites(RowPool rowPool) {
        this.rowPool = rowPool;
    }

    /** The modifiable current state of the row {@code key}, which was {@code initialRow} before the command. */
    StoredRow getRow(byte[] key, StoredRow initialRow) {
        StoredRow row = rows.get(key);
        if (row == null) {
            row = isInDeletedInterval(key)
                    ? rowPool.allocate()
                    : rowPool.allocate().copyFrom(initialRow);
            rows.put(key, row);
        }
        return row;
    }

    void delete(byte[] start, byte @Nullable [] end) {
        if (end == null) {
            rows.put(start, rowPool.allocate());
        } else {
            rows.subMap(start, end).clear();
            deletedIntervals.add(new Write.DeleteInterval(start, end));
        }
    }

    /** Writes all changes, or none if they exceed the size limit. */
    void commitTo(Workspace workspace) {

        long byteCount = 0;
        for (Map.Entry<byte[], StoredRow> entry : rows.entrySet()) {
            if (entry.getValue().isLive()) {
                byte[] value = entry.getValue().encode();
                byteCount += value.length;
                Limits.check("size in bytes of the written rows", byteCount, Limits.MAX_REQUEST_BYTES);
                rowWrites.add(new Write.Put(entry.getKey(), value));
            } else {
                rowWrites.add(new Write.Delete(entry.getKey()));
            }
        }
        for (int index = 0; index < deletedIntervals.size(); index++) {
            workspace.write(deletedIntervals.get(index));
        }
        for (int index = 0; index < rowWrites.size(); index++) {
            workspace.write(rowWrites.get(index));
        }
    }

    void clear() {
        rows.clear();
        deletedIntervals.clear();
        rowWrites.clear();
    }

    private boolean isInDeletedInterval(byte[] key) {
        for (Write.DeleteInterval interval : deletedIntervals) {
            if (Keys.ORDER.compare(interval.key(), key) <= 0 && Keys.ORDER.compare(key, interval.end()) < 0) {
                return true;
            }
        }
        return false;
    }
}

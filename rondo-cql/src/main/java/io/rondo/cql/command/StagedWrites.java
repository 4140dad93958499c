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

    /** The modifiable current state of the row {@code key}, which was {@code initialRow} before the command. */
    StoredRow getRow(byte[] key, StoredRow initialRow) {
        StoredRow row = rows.get(key);
        if (row == null) {
            row = isInDeletedInterval(key) ? StoredRow.createEmpty() : initialRow.copy();
            rows.put(key, row);
        }
        return row;
    }

    void delete(byte[] start, byte @Nullable [] end) {
        if (end == null) {
            rows.put(start, StoredRow.createEmpty());
        } else {
            rows.subMap(start, end).clear();
            deletedIntervals.add(new Write.DeleteInterval(start, end));
        }
    }

    /** Writes all changes, or none if they exceed the size limit. */
    void commitTo(Workspace workspace) {
        List<Write> writes = new ArrayList<>(deletedIntervals);
        long byteCount = 0;
        for (Map.Entry<byte[], StoredRow> entry : rows.entrySet()) {
            if (entry.getValue().isLive()) {
                byte[] value = entry.getValue().encode();
                byteCount += value.length;
                Limits.check("size in bytes of the written rows", byteCount, Limits.MAX_REQUEST_BYTES);
                writes.add(new Write.Put(entry.getKey(), value));
            } else {
                writes.add(new Write.Delete(entry.getKey()));
            }
        }
        for (Write write : writes) {
            workspace.write(write);
        }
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

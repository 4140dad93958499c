package io.rondo.protocol.execution;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.state.RangeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Single keys of one token, read while earlier transactions are pending and updated with the writes of those. A
 * transaction in a chain of conflicts thus executes without a storage read as soon as its predecessor is applied.
 */
final class Prefetch {
    private final RangeState range;
    private final int copyCount;
    private final byte[][] sortedKeys;

    /** By the index of the key; null if it has no row. */
    private final byte[] @Nullable [] values;

    /** Whether the key was written since the read began. Writes are blind, so it does not matter which of them the read saw. */
    private final boolean[] isWritten;

    private boolean hasFailed;
    private boolean isLoaded;
    private final List<Runnable> continuations = new ArrayList<>(0);

    /** @param spans single keys */
    Prefetch(RangeState range, List<Span> spans) {
        this.range = range;
        this.copyCount = range.getCopyCount();
        this.sortedKeys = new byte[spans.size()][];
        for (int index = 0; index < sortedKeys.length; index++) {
            sortedKeys[index] = spans.get(index).start();
        }
        Arrays.sort(sortedKeys, Keys.ORDER);
        this.values = new byte[sortedKeys.length][];
        this.isWritten = new boolean[sortedKeys.length];
    }

    static boolean areSingleKeys(List<Span> spans) {
        for (int index = 0; index < spans.size(); index++) {
            if (spans.get(index).end() != null) {
                return false;
            }
        }
        return true;
    }

    /** Whether the rows of {@code range} have only changed by the writes that were passed to {@link #addWrites}. */
    boolean isValid() {
        return range.isCurrent() && range.getCopyCount() == copyCount && !hasFailed;
    }

    /** @param rows null if the read failed */
    void setStoredRows(@Nullable List<Row> rows) {
        hasFailed = rows == null;
        for (int rowIndex = 0; rows != null && rowIndex < rows.size(); rowIndex++) {
            Row row = rows.get(rowIndex);
            int index = findIndex(row.key());
            if (!isWritten[index]) {
                values[index] = row.value();
            }
        }
        isLoaded = true;
        continuations.forEach(Runnable::run);
    }

    void addWrites(List<Write> writes) {
        for (int writeIndex = 0; writeIndex < writes.size(); writeIndex++) {
            Write write = writes.get(writeIndex);
            if (write instanceof Write.DeleteInterval interval) {
                for (int index = 0; index < sortedKeys.length; index++) {
                    if (Keys.ORDER.compare(sortedKeys[index], interval.key()) >= 0
                            && Keys.ORDER.compare(sortedKeys[index], interval.end()) < 0) {
                        setValue(index, null);
                    }
                }
            } else {
                setValue(findIndex(write.key()), write instanceof Write.Put put ? put.value() : null);
            }
        }
    }

    /** Negative if {@code key} is not prefetched. A repeated key always has the same one of its indexes. */
    private int findIndex(byte[] key) {
        return Arrays.binarySearch(sortedKeys, key, Keys.ORDER);
    }

    private void setValue(int index, byte @Nullable [] value) {
        if (index >= 0) {
            values[index] = value;
            isWritten[index] = true;
        }
    }

    /** Passes on the current rows once the read has finished, or null unless {@link #isValid}. */
    void readRows(Consumer<@Nullable List<Row>> consumer) {
        if (!isLoaded) {
            continuations.add(() -> readRows(consumer));
        } else if (!isValid()) {
            consumer.accept(null);
        } else {
            List<Row> rows = new ArrayList<>(values.length);
            for (int index = 0; index < values.length; index++) {
                byte[] value = values[index];
                if (value != null) {
                    rows.add(new Row(sortedKeys[index], value));
                }
            }
            consumer.accept(rows);
        }
    }
}

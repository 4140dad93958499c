package io.rondo.protocol.execution;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.state.RangeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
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
    /** The writes to the keys since the read began. They are blind, so it does not matter which of them it saw. */
    private final List<Write> laterWrites = new ArrayList<>();

    private @Nullable List<Row> storedRows;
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
        return range.isCurrent() && range.getCopyCount() == copyCount && (!isLoaded || storedRows != null);
    }

    /** @param rows null if the read failed */
    void setStoredRows(@Nullable List<Row> rows) {
        storedRows = rows;
        isLoaded = true;
        continuations.forEach(Runnable::run);
    }

    void addWrites(List<Write> writes) {
        for (Write write : writes) {
            if (write instanceof Write.DeleteInterval
                    || Arrays.binarySearch(sortedKeys, write.key(), Keys.ORDER) >= 0) {
                laterWrites.add(write);
            }
        }
    }

    /** Passes on the current rows once the read has finished, or null unless {@link #isValid}. */
    void readRows(Consumer<@Nullable List<Row>> consumer) {
        if (!isLoaded) {
            continuations.add(() -> readRows(consumer));
        } else if (storedRows == null || !isValid()) {
            consumer.accept(null);
        } else {
            NavigableMap<byte[], byte[]> values = new TreeMap<>(Keys.ORDER);
            storedRows.forEach(row -> values.put(row.key(), row.value()));
            laterWrites.forEach(write -> write.applyTo(values));
            List<Row> rows = new ArrayList<>(values.size());
            values.forEach((key, value) -> rows.add(new Row(key, value)));
            consumer.accept(rows);
        }
    }
}

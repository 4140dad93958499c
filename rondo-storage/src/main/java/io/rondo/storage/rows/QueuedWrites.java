package io.rondo.storage.rows;

import static io.rondo.storage.rows.EntryArena.NO_ENTRY;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes to single keys that wait to enter a {@link WriteBuffer} together. Each step of a search there is a miss of the processor's
 * cache, and the misses of different searches overlap if they advance level by level. See journal/cpu-per-operation.md.
 */
final class QueuedWrites {
    private static final int MAX_COUNT = 48;
    private static final int MAX_BYTES = 32 << 10;

    private final long[] tokens = new long[MAX_COUNT];
    private final int[] entries = new int[MAX_COUNT];

    /** The indexes of the writes whose search continues. */
    private final int[] searchedIndexes = new int[MAX_COUNT];

    /** Replaced for each batch, because under G1 a store into an old array executes a memory fence. */
    private List<Write> writes = new ArrayList<>(MAX_COUNT);

    private long sizeBytes;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long loadedSum;

    /** {@code write} must not delete an interval. Returns whether the queue is now full. */
    boolean add(Write write) {
        byte[] key = write.key();
        tokens[writes.size()] = Keys.getToken(key);
        writes.add(write);
        sizeBytes += (long) EntryArena.ENTRY_HEADER_BYTES + key.length + write.getValueBytes();
        return writes.size() == MAX_COUNT || sizeBytes >= MAX_BYTES;
    }

    /** An upper bound of what the writes add to {@link WriteBuffer#getSizeBytes}. */
    long getSizeBytes() {
        return sizeBytes;
    }

    /** Applies the writes to {@code buffer} in their order, and empties this queue. */
    void moveTo(WriteBuffer buffer) {
        if (writes.isEmpty()) {
            return;
        }
        EntryArena arena = buffer.getArena();
        findEntries(arena);
        long sum = 0;
        for (int index = 0; index < writes.size(); index++) {
            sum += entries[index] == NO_ENTRY ? 0 : arena.prefetchValue(entries[index]);
        }
        loadedSum += sum;
        for (int index = 0; index < writes.size(); index++) {
            Write write = writes.get(index);
            if (entries[index] == NO_ENTRY) {
                // An earlier write of this batch may have added the key.
                buffer.apply(write);
            } else {
                arena.setValue(entries[index], write instanceof Write.Put put ? put.value() : null);
            }
        }
        writes = new ArrayList<>(MAX_COUNT);
        sizeBytes = 0;
    }

    /** Sets {@link #entries} to the entry of each written key, or to {@link EntryArena#NO_ENTRY}. */
    private void findEntries(EntryArena arena) {
        int searchCount = writes.size();
        for (int index = 0; index < searchCount; index++) {
            entries[index] = arena.getRoot(tokens[index]);
            searchedIndexes[index] = index;
        }
        long sum = 0;
        while (searchCount > 0) {
            for (int searchIndex = 0; searchIndex < searchCount; searchIndex++) {
                sum += arena.prefetchKey(entries[searchedIndexes[searchIndex]]);
            }
            int remainingCount = 0;
            for (int searchIndex = 0; searchIndex < searchCount; searchIndex++) {
                int index = searchedIndexes[searchIndex];
                int entry = entries[index];
                int order = entry == NO_ENTRY
                        ? 0
                        : arena.compareKey(entry, writes.get(index).key());
                if (order != 0) {
                    entries[index] = arena.getChild(entry, order < 0);
                    searchedIndexes[remainingCount++] = index;
                }
            }
            searchCount = remainingCount;
        }
        loadedSum += sum;
    }
}

package io.rondo.cql.index;

import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Write;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Writes and deletes entries during one execution of a command, and collects the keys that it must declare for that. */
final class EntryEditor {
    /** The work for one row and index, in the steps of {@link Workspace#addSteps}, without that for each cell. */
    private static final int ENTRY_STEPS = 40;

    private final WriteBuffer buffer;
    private final LongSet tokens;
    private final long timestampMicros;
    private final SortedSet<byte[]> neededKeys = new TreeSet<>(Keys.ORDER);
    private boolean isComplete = true;

    /** @param tokens those of the command */
    EntryEditor(WriteBuffer buffer, long[] tokens, long timestampMicros) {
        this.buffer = buffer;
        this.tokens = new LongOpenHashSet(tokens);
        this.timestampMicros = timestampMicros;
    }

    /** False if the command has not declared one of {@link #getNeededKeys}. Its writes must then be discarded. */
    boolean isComplete() {
        return isComplete;
    }

    List<byte[]> getNeededKeys() {
        return List.copyOf(neededKeys);
    }

    @Nullable
    Entry createEntry(IndexLayout layout, byte[] rowKey, byte @Nullable [] encodedRow) {
        StoredRow row = layout.loadRow(encodedRow, timestampMicros, buffer.getClockGaps());
        buffer.addSteps(ENTRY_STEPS + row.getStoredCellCount());
        return layout.createEntry(rowKey, row);
    }

    /** The indexed value of the row at {@code rowKey}, as a relation. */
    String formatValue(IndexLayout layout, byte[] rowKey) {
        return layout.formatValue(rowKey, layout.loadRow(buffer.get(rowKey), timestampMicros, buffer.getClockGaps()));
    }

    /** Writes {@code entry} and returns null, or returns the key of another row that has the same unique value. */
    byte @Nullable [] putEntry(IndexLayout layout, Entry entry) {
        if (!requireKey(Declaration.getDeclaredKey(layout, entry.key()))) {
            return null;
        }
        byte[] ownerKey = layout.getIndex().isUnique() ? findOwnerKey(layout, entry.key()) : null;
        if (ownerKey != null && !Arrays.equals(ownerKey, entry.rowKey()) && requireKey(ownerKey)) {
            Entry ownerEntry = createEntry(layout, ownerKey, buffer.get(ownerKey));
            if (ownerEntry != null && ownerEntry.hasKey(entry.key())) {
                return ownerKey;
            }
        }
        buffer.write(new Write.Put(entry.key(), entry.value()));
        return null;
    }

    /** Deletes an entry whose row no longer has its value, or returns false if the command has not declared it. */
    boolean tryDeleteEntry(IndexLayout layout, EntryReference reference) {
        byte[] entryKey = reference.entryKey();
        if (!isDeclared(Declaration.getDeclaredKey(layout, entryKey))) {
            return false;
        }
        if (!layout.getIndex().isUnique() || Arrays.equals(findOwnerKey(layout, entryKey), reference.rowKey())) {
            buffer.write(new Write.Delete(entryKey));
        }
        return true;
    }

    /** The key of the row that the unique entry at {@code entryKey} refers to, or null if it is absent or has expired. */
    private byte @Nullable [] findOwnerKey(IndexLayout layout, byte[] entryKey) {
        byte[] value = buffer.get(entryKey);
        return value != null
                        && StoredRow.decode(value, timestampMicros, buffer.getClockGaps())
                                .isLive()
                ? layout.findRowKey(new Row(entryKey, value))
                : null;
    }

    private boolean requireKey(byte[] key) {
        neededKeys.add(key);
        boolean isDeclared = isDeclared(key);
        isComplete &= isDeclared;
        return isDeclared;
    }

    private boolean isDeclared(byte[] key) {
        return Declaration.isToken(key) ? tokens.contains(Keys.getToken(key)) : buffer.isKnown(key);
    }
}

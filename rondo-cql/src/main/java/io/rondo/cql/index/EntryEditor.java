package io.rondo.cql.index;

import io.rondo.cql.CqlException;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Write;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Writes and deletes entries during one execution of a command, and collects the keys that it must declare for that. */
final class EntryEditor {
    /** The work for one row and index, in the steps of {@link Workspace#addSteps}, without that for each cell. */
    private static final int ENTRY_STEPS = 40;

    private final WriteBuffer buffer;

    private final long timestampMicros;
    private final NavigableSet<byte[]> neededKeys = new TreeSet<>(Keys.ORDER);
    private long ownerKeyBytes;
    private boolean isComplete = true;
    private boolean hasMetHold;

    EntryEditor(WriteBuffer buffer, long timestampMicros) {
        this.buffer = buffer;

        this.timestampMicros = timestampMicros;
    }

    /** It states no size, which would reveal stored values. */
    static CqlException createOwnerKeysError() {
        return CqlException.invalid(
                "The size in bytes of the keys of the rows that have or had the written unique values is above the limit of %d; nothing was applied"
                        .formatted(Limits.MAX_REQUEST_BYTES));
    }

    /** False if the command has not declared one of {@link #getNeededKeys}. Its writes must then be discarded. */
    boolean isComplete() {
        return isComplete;
    }

    /** Whether an entry has been written in spite of an {@link InsertHold}. */
    boolean hasMetHold() {
        return hasMetHold;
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
        List<byte[]> keys = Declaration.listKeys(layout, entry.key());
        if (!requireKeys(keys)) {
            return null;
        }
        hasMetHold |= isLive(buffer.get(keys.getFirst()));
        byte[] ownerKey = layout.getIndex().isUnique() ? findOwnerKey(layout, entry.key()) : null;
        // No command of a batch can have declared an owner that the batch itself has written.
        if (ownerKey != null
                && !Arrays.equals(ownerKey, entry.rowKey())
                && (buffer.isWritten(ownerKey) || requireOwnerKey(layout, ownerKey))) {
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
        if (!areDeclared(Declaration.listKeys(layout, entryKey))) {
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
        return value != null && isLive(value) ? layout.findRowKey(new Row(entryKey, value)) : null;
    }

    private boolean isLive(byte @Nullable [] encodedRow) {
        return encodedRow != null
                && StoredRow.decode(encodedRow, timestampMicros, buffer.getClockGaps())
                        .isLive();
    }

    /** The result and the next attempt hold these keys. */
    private boolean requireOwnerKey(IndexLayout layout, byte[] ownerKey) {
        ownerKeyBytes += neededKeys.contains(ownerKey) ? 0 : ownerKey.length;
        if (ownerKeyBytes > Limits.MAX_REQUEST_BYTES && layout.isRelease08()) {
            throw createOwnerKeysError();
        }
        return requireKeys(List.of(ownerKey));
    }

    private boolean requireKeys(List<byte[]> keys) {
        neededKeys.addAll(keys);
        boolean areDeclared = areDeclared(keys);
        isComplete &= areDeclared;
        return areDeclared;
    }

    private boolean areDeclared(List<byte[]> keys) {
        return keys.stream().allMatch(buffer::isKnown);
    }
}

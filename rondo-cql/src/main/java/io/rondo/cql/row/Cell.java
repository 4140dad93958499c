package io.rondo.cql.row;

import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.txn.Timestamp;
import org.jspecify.annotations.Nullable;

/** The value of a column, or one part of a multi-cell column. It is constant until its {@link StoredRow} is cleared. */
public final class Cell {
    /** The pseudo-column that INSERT writes, so that a row exists even if all of its columns are null. */
    public static final int ROW_MARKER = -1;

    /** The pseudo-column with the clustering values as written, for types whose ordered encoding is lossy. */
    public static final int EXACT_CLUSTERING = -2;

    private final ByteView value = new ByteView();
    private int columnId;
    private byte @Nullable [] key;
    private long writeMicros;
    private int ttlSeconds;

    Cell() {}

    public int getColumnId() {
        return columnId;
    }

    /** The map key, set member or field index; null for a list element and for a whole value. */
    public byte @Nullable [] getKey() {
        return key;
    }

    public ByteView getValue() {
        return value;
    }

    /** The commit timestamp of the write. */
    public long getWriteMicros() {
        return writeMicros;
    }

    /** The lifetime of the cell, or 0 if it never expires. */
    public int getTtlSeconds() {
        return ttlSeconds;
    }

    /** The rest of the lifetime at {@code timestampMicros}, which is not positive once the cell has expired. */
    public long getRemainingMicros(long timestampMicros) {
        return ttlSeconds == 0 || timestampMicros == Long.MIN_VALUE
                ? Long.MAX_VALUE
                : writeMicros + ttlSeconds * 1_000_000L - Timestamp.toClusterMicros(timestampMicros);
    }

    void setHeader(int newColumnId, byte @Nullable [] newKey, long newWriteMicros, int newTtlSeconds) {
        columnId = newColumnId;
        key = newKey;
        writeMicros = newWriteMicros;
        ttlSeconds = newTtlSeconds;
    }

    void clear() {
        key = null;
        value.clear();
    }
}

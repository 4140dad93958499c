package io.rondo.cql.row;

import org.jspecify.annotations.Nullable;

/**
 * The value of a column, or one part of a multi-cell column.
 *
 * @param key the map key, set member or field index; null for a list element and for a whole value
 * @param writeMicros the commit timestamp of the write
 * @param ttlSeconds 0 if the cell never expires
 */
public record Cell(int columnId, byte @Nullable [] key, byte[] value, long writeMicros, int ttlSeconds) {
    /** The pseudo-column that INSERT writes, so that a row exists even if all of its columns are null. */
    public static final int ROW_MARKER = -1;

    /** The pseudo-column with the clustering values as written, for types whose ordered encoding is lossy. */
    public static final int EXACT_CLUSTERING = -2;

    public long getExpiryMicros() {
        return ttlSeconds == 0 ? Long.MAX_VALUE : writeMicros + ttlSeconds * 1_000_000L;
    }
}

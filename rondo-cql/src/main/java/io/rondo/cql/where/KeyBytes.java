package io.rondo.cql.where;

import io.rondo.cql.row.Limits;
import org.jspecify.annotations.Nullable;

/** Sums the keys of a request while they are expanded, because {@code IN} repeats each value in up to 8,192 of them. */
public final class KeyBytes {
    private long byteCount;

    /** Counts the bounds of one row or slice, and refuses the request once it cannot be encoded. */
    public void addBounds(byte[] start, byte @Nullable [] end) {
        byteCount += start.length + (end == null ? 0 : end.length);
        Limits.check("size in bytes of the keys that the request names", byteCount, Limits.MAX_REQUEST_BYTES);
    }

    public long getByteCount() {
        return byteCount;
    }
}

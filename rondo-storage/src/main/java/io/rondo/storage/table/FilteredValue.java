package io.rondo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.rondo.protocol.row.RowFilter;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Applies a {@link RowFilter} to a value outside the heap, which is copied whole only if the filter needs that. */
public final class FilteredValue {
    private FilteredValue() {}

    /** As {@link RowFilter#filterValue}. A shorter value is on the heap. */
    public static @Nullable MemorySegment filterValue(RowFilter filter, byte[] key, MemorySegment value) {
        byte[] bytes = copyBytes(value, 0, Math.min(value.byteSize(), RowFilter.VALUE_PREFIX_LENGTH));
        if (bytes.length < value.byteSize() && filter.needsWholeValue(key, bytes)) {
            bytes = value.toArray(JAVA_BYTE);
        }
        byte[] keptBytes = filter.filterValue(key, bytes);
        if (keptBytes == null) {
            return null;
        }
        return keptBytes.length == bytes.length ? value : MemorySegment.ofArray(keptBytes);
    }

    /** Unlike {@link MemorySegment#toArray}, it creates no further segment. */
    public static byte[] copyBytes(MemorySegment source, long offset, long length) {
        byte[] bytes = new byte[Math.toIntExact(length)];
        MemorySegment.copy(source, JAVA_BYTE, offset, bytes, 0, bytes.length);
        return bytes;
    }
}

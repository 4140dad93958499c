package io.rondo.storage.rows;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;

/**
 * Zeroed native memory that becomes resident as it is used, in huge pages where Linux provides them. An {@code Arena}
 * would touch every page at once, and with small pages nearly every access to a large cache misses the TLB.
 */
final class HugePageMemory implements AutoCloseable {
    static final long PAGE_BYTES = 2 << 20;

    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;

    private static final NativeFunction CALLOC =
            new NativeFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final NativeFunction FREE = new NativeFunction("free", FunctionDescriptor.ofVoid(ADDRESS));
    private static final NativeFunction MADVISE =
            new NativeFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private final Arena arena = Arena.ofShared();
    private final MemorySegment segment;

    HugePageMemory(long sizeBytes) {
        MemorySegment allocation = (MemorySegment) requireNonNull(CALLOC.call(1L, sizeBytes + PAGE_BYTES));
        if (allocation.address() == 0) {
            throw new OutOfMemoryError("cannot reserve " + sizeBytes + " bytes for the row cache");
        }
        segment = allocation
                .reinterpret(sizeBytes + PAGE_BYTES, arena, pointer -> FREE.call(pointer))
                .asSlice(-allocation.address() & (PAGE_BYTES - 1), sizeBytes);
        adviseKernel(segment, MADV_HUGEPAGE);
    }

    MemorySegment getSegment() {
        return segment;
    }

    /** Takes the page faults of a part in advance, without changing it. {@code offset} is page-aligned. */
    void populate(long offset, long length) {
        adviseKernel(segment.asSlice(offset, length), MADV_POPULATE_WRITE);
    }

    /** The result is ignored, because advice affects only speed. */
    private static void adviseKernel(MemorySegment pages, int advice) {
        if (NativeFunction.IS_LINUX) {
            MADVISE.call(pages, pages.byteSize(), advice);
        }
    }

    @Override
    public void close() {
        arena.close();
    }
}

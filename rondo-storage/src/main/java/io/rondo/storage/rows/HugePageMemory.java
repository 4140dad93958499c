package io.rondo.storage.rows;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.Executor;

/**
 * Zeroed native memory that becomes resident as it is used, in huge pages where Linux provides them. An {@code Arena}
 * would touch every page at once, and with small pages nearly every access to a large cache misses the TLB.
 */
final class HugePageMemory implements AutoCloseable {
    private static final long PAGE_BYTES = 2 << 20;

    /** Smaller memory would become resident all at once, which hundreds of nodes on one machine cannot afford. */
    private static final int MIN_HUGE_PAGES = 8;

    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;

    private static final NativeFunction CALLOC =
            new NativeFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final NativeFunction FREE = new NativeFunction("free", FunctionDescriptor.ofVoid(ADDRESS));
    private static final NativeFunction MADVISE =
            new NativeFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private final Executor backgroundExecutor;
    private final MemorySegment allocation;
    private final MemorySegment segment;
    private long populatedBytes;

    /** Guarded by {@code this}. */
    private boolean isClosed;

    /** {@code backgroundExecutor} takes page faults off the caller's thread. */
    HugePageMemory(long sizeBytes, Executor backgroundExecutor) {
        this.backgroundExecutor = backgroundExecutor;
        // The margins keep advice, which applies to whole pages, away from other allocations.
        allocation = (MemorySegment) requireNonNull(CALLOC.call(1L, sizeBytes + 2 * PAGE_BYTES));
        if (allocation.address() == 0) {
            throw new OutOfMemoryError("cannot reserve " + sizeBytes + " bytes for the row store");
        }
        segment = allocation
                .reinterpret(sizeBytes + 2 * PAGE_BYTES)
                .asSlice(-allocation.address() & (PAGE_BYTES - 1), sizeBytes);
        if (sizeBytes < MIN_HUGE_PAGES * PAGE_BYTES) {
            populatedBytes = Long.MAX_VALUE;
        } else {
            adviseKernel(segment, MADV_HUGEPAGE);
        }
    }

    /** Valid until {@link #close}, which accesses do not check. */
    MemorySegment getSegment() {
        return segment;
    }

    /** The first fault of a huge page can take milliseconds, so another thread stays at least one page beyond {@code offset}. */
    void populateBeyond(long offset) {
        if (offset + PAGE_BYTES >= populatedBytes) {
            long startOffset = Math.min(populatedBytes, segment.byteSize());
            populatedBytes = (offset / PAGE_BYTES + 2) * PAGE_BYTES;
            MemorySegment pages =
                    segment.asSlice(startOffset, Math.min(populatedBytes, segment.byteSize()) - startOffset);
            backgroundExecutor.execute(() -> populate(pages));
        }
    }

    /** Frees the pages from {@code offset} on, until they are used again. Their contents become undefined. */
    void releaseFrom(long offset) {
        long pageOffset = Math.ceilDiv(offset, PAGE_BYTES) * PAGE_BYTES;
        if (pageOffset < segment.byteSize()) {
            adviseKernel(segment.asSlice(pageOffset), MADV_DONTNEED);
        }
    }

    private synchronized void populate(MemorySegment pages) {
        if (!isClosed) {
            adviseKernel(pages, MADV_POPULATE_WRITE);
        }
    }

    /** The result is ignored, because advice affects no result. */
    private static void adviseKernel(MemorySegment pages, int advice) {
        if (NativeFunction.IS_LINUX) {
            MADVISE.call(pages, pages.byteSize(), advice);
        }
    }

    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            FREE.call(allocation);
        }
    }
}

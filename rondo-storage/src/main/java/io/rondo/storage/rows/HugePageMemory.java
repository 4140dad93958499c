package io.rondo.storage.rows;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Zeroed native memory that becomes resident as it is used, in huge pages where Linux provides them. An {@code Arena}
 * would touch every page at once, and with small pages nearly every access to a large cache misses the TLB.
 */
final class HugePageMemory implements AutoCloseable {
    static final long PAGE_BYTES = 2 << 20;

    private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;

    private static final MethodHandle CALLOC =
            findFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));
    private static final MethodHandle MADVISE =
            findFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private final Arena arena = Arena.ofShared();
    private final MemorySegment segment;

    HugePageMemory(long sizeBytes) {
        MemorySegment allocation = (MemorySegment) requireNonNull(callFunction(CALLOC, 1L, sizeBytes + PAGE_BYTES));
        if (allocation.address() == 0) {
            throw new OutOfMemoryError("cannot reserve " + sizeBytes + " bytes for the row cache");
        }
        segment = allocation
                .reinterpret(sizeBytes + PAGE_BYTES, arena, pointer -> callFunction(FREE, pointer))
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
        if (IS_LINUX) {
            callFunction(MADVISE, pages, pages.byteSize(), advice);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static @Nullable Object callFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("the native call " + function + " failed", e);
        }
    }

    @Override
    public void close() {
        arena.close();
    }
}

package io.rondo.storage.rows;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.RowFilter;
import io.rondo.storage.budget.BackgroundBudget;
import io.rondo.storage.table.FilteredValue;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;

/**
 * Applies a {@link RowFilter} to each row that a compaction writes. RocksDB's Java interface has no callback for that, so this class uses
 * its C interface. Above the last level, RocksDB leaves a tombstone in place of a removed row. Thread-safe.
 */
final class CompactionFilters implements AutoCloseable {
    private static final String NAME = "rondo.garbage";
    private static final FunctionDescriptor CREATION_DESCRIPTOR =
            FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, ADDRESS);
    private static final NativeFunction CREATE_FILTER =
            new NativeFunction(SymbolLookup.loaderLookup(), "rocksdb_compactionfilter_create", CREATION_DESCRIPTOR);
    private static final NativeFunction CREATE_FACTORY = new NativeFunction(
            SymbolLookup.loaderLookup(), "rocksdb_compactionfilterfactory_create", CREATION_DESCRIPTOR);
    private static final NativeFunction SET_FACTORY = new NativeFunction(
            SymbolLookup.loaderLookup(),
            "rocksdb_options_set_compaction_filter_factory",
            FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));
    private static final NativeFunction DUPLICATE_STRING =
            new NativeFunction("strdup", FunctionDescriptor.of(ADDRESS, ADDRESS));

    /** Pointers are passed as numbers, which saves an object for each. */
    private static final FunctionDescriptor FILTER_DESCRIPTOR = FunctionDescriptor.of(
            JAVA_BYTE, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
            JAVA_LONG);

    private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final byte KEEP = 0;
    private static final byte REMOVE = 1;

    /** The index of {@code DetachCurrentThread} in the invocation interface of JNI. */
    private static final int DETACH_FUNCTION_INDEX = 5;

    private final Arena arena = Arena.ofShared();
    private final BackgroundBudget budget;
    private final Consumer<Throwable> failureListener;
    private final MemorySegment javaVm;
    private final MemorySegment filterFunction;
    private final MemorySegment nameFunction;

    /** Holds a changed value until RocksDB has copied it, which it does before the thread's next call. */
    private final ThreadLocal<MemorySegment> valueBuffers = ThreadLocal.withInitial(() -> MemorySegment.NULL);

    private volatile RowFilter filter = RowFilter.NONE;
    private volatile boolean isEnabled;

    /** A bit for each group of which a row was removed. Groups share the 64 bits. */
    private final AtomicLong removedGroupMask = new AtomicLong();

    /** @param failureListener gets what the filter throws; the row is then kept */
    CompactionFilters(BackgroundBudget budget, Consumer<Throwable> failureListener) {
        this.budget = budget;
        this.failureListener = failureListener;
        javaVm = findJavaVm(arena);
        Linker linker = Linker.nativeLinker();
        nameFunction = linker.upcallStub(
                MethodHandles.dropArguments(
                        MethodHandles.constant(MemorySegment.class, arena.allocateFrom(NAME)), 0, long.class),
                FunctionDescriptor.of(ADDRESS, JAVA_LONG),
                arena);
        filterFunction = createCallback("filterRow", FILTER_DESCRIPTOR);
    }

    private MemorySegment createCallback(String methodName, FunctionDescriptor descriptor) {
        try {
            return Linker.nativeLinker()
                    .upcallStub(
                            MethodHandles.lookup().bind(this, methodName, descriptor.toMethodType()),
                            descriptor,
                            arena);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot bind " + methodName, e);
        }
    }

    /**
     * Makes {@code options} create a filter for each compaction. Any thread may ask for the name of the factory, and must not become
     * attached to the JVM. So the factory's state is its name, which {@code basename} returns unchanged.
     */
    void installIn(Options options) {
        SymbolLookup library = Linker.nativeLinker().defaultLookup();
        Object factory = CREATE_FACTORY.call(
                requireNonNull(DUPLICATE_STRING.call(arena.allocateFrom(NAME))),
                library.findOrThrow("free"),
                createCallback("createFilter", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG)),
                library.findOrThrow("basename"));
        SET_FACTORY.call(options.getNativeHandle(), requireNonNull(factory));
    }

    private static MemorySegment findJavaVm(Arena arena) {
        Path library = Path.of(System.getProperty("java.home"), "lib", "server", System.mapLibraryName("jvm"));
        MemorySegment result = arena.allocate(ADDRESS);
        new NativeFunction(
                        SymbolLookup.libraryLookup(library, arena),
                        "JNI_GetCreatedJavaVMs",
                        FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, ADDRESS))
                .call(result, 1, arena.allocate(JAVA_INT));
        return result.get(ADDRESS, 0);
    }

    /** Replaces the filter. It never sees the store's own metadata. */
    void setFilter(RowFilter rowFilter) {
        filter = excludeMetadata(rowFilter);
    }

    /** Testing a row takes time, so compactions keep all rows unless the files are known to have garbage. */
    void setEnabled(boolean hasGarbage) {
        isEnabled = hasGarbage;
    }

    static RowFilter excludeMetadata(RowFilter rowFilter) {
        return new RowFilter() {
            @Override
            public byte @Nullable [] filterValue(byte[] key, byte[] value) {
                return isRowKey(key) ? rowFilter.filterValue(key, value) : value;
            }

            @Override
            public boolean needsWholeValue(byte[] key, byte[] valuePrefix) {
                return isRowKey(key) && rowFilter.needsWholeValue(key, valuePrefix);
            }
        };
    }

    private static boolean isRowKey(byte[] key) {
        return Keys.ORDER.compare(key, StoreMetadata.ROWS_END) < 0;
    }

    RowFilter getFilter() {
        return filter;
    }

    /**
     * The first callback attaches a thread of RocksDB to the JVM. If it stayed attached, it would wait for the JVM when the process
     * exits, while the exit waits for it. So the destructor of the filter, which runs on that thread, is {@code DetachCurrentThread}.
     */
    @SuppressWarnings("unused") // The C interface prescribes the parameters.
    private long createFilter(long state, long context) {
        long functionTable = ALL_MEMORY.get(JAVA_LONG, javaVm.address());
        MemorySegment detachFunction =
                ALL_MEMORY.get(ADDRESS, functionTable + DETACH_FUNCTION_INDEX * ADDRESS.byteSize());
        return (Long) requireNonNull(CREATE_FILTER.call(javaVm, detachFunction, filterFunction, nameFunction));
    }

    /** The callback of the C interface. An exception that left it would end the process without a log entry. */
    @SuppressWarnings("unused") // The C interface prescribes the parameters.
    private byte filterRow(
            long state,
            int level,
            long keyAddress,
            long keyLength,
            long valueAddress,
            long valueLength,
            long newValueAddress,
            long newLengthAddress,
            long isChangedAddress) {
        // Only this callback sees the progress of a compaction that writes little.
        budget.pauseThreadIfDue();
        if (!isEnabled) {
            return KEEP;
        }
        try {
            byte[] key = FilteredValue.copyBytes(ALL_MEMORY, keyAddress, keyLength);
            MemorySegment keptValue =
                    FilteredValue.filterValue(filter, key, ALL_MEMORY.asSlice(valueAddress, valueLength));
            if (keptValue == null) {
                recordRemoval(key);
                return REMOVE;
            }
            if (keptValue.byteSize() != valueLength) {
                ALL_MEMORY.set(ADDRESS, newValueAddress, copyToBuffer(keptValue));
                ALL_MEMORY.set(JAVA_LONG, newLengthAddress, keptValue.byteSize());
                ALL_MEMORY.set(JAVA_BYTE, isChangedAddress, (byte) 1);
            }
        } catch (RuntimeException | Error e) {
            failureListener.accept(e);
        }
        return KEEP;
    }

    private void recordRemoval(byte[] key) {
        if (Keys.getGroup(key) != Keys.NO_GROUP && !mayHaveRemovedRow(key)) {
            removedGroupMask.getAndUpdate(mask -> mask | (1L << Keys.getGroup(key)));
        }
    }

    /** False if no compaction since the start has removed a row of the group of {@code key}. */
    boolean mayHaveRemovedRow(byte[] key) {
        long mask = removedGroupMask.get();
        return mask != 0 && (mask & (1L << Keys.getGroup(key))) != 0;
    }

    private MemorySegment copyToBuffer(MemorySegment value) {
        if (valueBuffers.get().byteSize() < value.byteSize()) {
            valueBuffers.set(Arena.ofAuto().allocate(2 * value.byteSize()));
        }
        return valueBuffers.get().copyFrom(value);
    }

    /** The database must be closed. */
    @Override
    public void close() {
        if (arena.scope().isAlive()) {
            arena.close();
        }
    }
}

package io.rondo.storage.table;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/** The pure functions with which RocksDB writes its files. Its native library must be loaded before the first call. */
final class RocksDbFunctions {
    private static final MethodHandle HASH =
            linkFunction("_ZN7rocksdb6Hash64EPKcm", FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG));
    private static final MethodHandle CHECKSUM = linkFunction(
            "_ZN7rocksdb22ComputeBuiltinChecksumENS_12ChecksumTypeEPKcm",
            FunctionDescriptor.of(JAVA_INT, JAVA_BYTE, ADDRESS, JAVA_LONG));
    private static final MethodHandle DECOMPRESS =
            linkFunction("LZ4_decompress_safe", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT));

    private RocksDbFunctions() {}

    /** The hash under which a {@link KeyFilter} holds the first {@code length} bytes of {@code key}. */
    static long hashKey(byte[] key, int length) {
        try {
            return (long) HASH.invokeExact(MemorySegment.ofArray(key), (long) Math.min(length, key.length));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot invoke Hash64", e);
        }
    }

    static int computeChecksum(byte checksumType, MemorySegment bytes) {
        try {
            return (int) CHECKSUM.invokeExact(checksumType, bytes, bytes.byteSize());
        } catch (Throwable e) {
            throw new IllegalStateException("cannot invoke ComputeBuiltinChecksum", e);
        }
    }

    /** Returns whether {@code source} is valid and fills {@code destination} exactly. */
    static boolean decompressLz4(MemorySegment source, MemorySegment destination) {
        int expectedLength = Math.toIntExact(destination.byteSize());
        try {
            return expectedLength
                    == (int) DECOMPRESS.invokeExact(source, destination, (int) source.byteSize(), expectedLength);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot invoke LZ4_decompress_safe", e);
        }
    }

    private static MethodHandle linkFunction(String symbol, FunctionDescriptor descriptor) {
        return Linker.nativeLinker()
                .downcallHandle(
                        SymbolLookup.loaderLookup().findOrThrow(symbol), descriptor, Linker.Option.critical(true));
    }
}

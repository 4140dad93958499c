package io.rondo.cql.bytes;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.protocol.bytes.ByteWriter;

/** Creates writers whose length is bounded, because a short statement can multiply a large value. */
public final class Writers {
    /** Above every limit on requests and results. */
    private static final int MAX_LENGTH = 64 << 20;

    private static final ByteWriter.Limit LIMIT = new ByteWriter.Limit(
            MAX_LENGTH, () -> invalid("A value or request exceeds the limit of " + MAX_LENGTH + " bytes"));

    private static final ThreadCache<ByteWriter> SCRATCH = new ThreadCache<>(() -> create(256));

    private Writers() {}

    public static ByteWriter create(int initialCapacity) {
        return new ByteWriter(initialCapacity, LIMIT);
    }

    /** An empty, reusable writer for bytes of unknown length. Finish with {@link #releaseToArray}. */
    public static ByteWriter takeScratch() {
        return SCRATCH.take();
    }

    /** Returns the bytes of {@code scratch}, which the caller must not use again. */
    public static byte[] releaseToArray(ByteWriter scratch) {
        byte[] bytes = scratch.toArray();
        SCRATCH.release(scratch.clear());
        return bytes;
    }
}

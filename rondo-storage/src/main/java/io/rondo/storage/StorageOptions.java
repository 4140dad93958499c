package io.rondo.storage;

import java.nio.file.Path;

/**
 * The configuration of a node's storage. The sizes of caches, write buffers and segments follow from the budget.
 *
 * @param dataDirectory receives the subdirectories {@code journal} and {@code rows}
 * @param loopCount the number of event loops, fixed for the life of {@code dataDirectory}
 * @param memoryBytes the budget for caches and write buffers, which are outside the Java heap
 */
public record StorageOptions(Path dataDirectory, int loopCount, long memoryBytes) {
    /** The lowest budget, for running hundreds of nodes on one machine. */
    public static final long MIN_MEMORY_BYTES = 16L << 20;

    public StorageOptions {
        if (loopCount < 1) {
            throw new IllegalArgumentException("loopCount must be positive: " + loopCount);
        }
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException("memoryBytes must be at least " + MIN_MEMORY_BYTES + ": " + memoryBytes);
        }
    }
}

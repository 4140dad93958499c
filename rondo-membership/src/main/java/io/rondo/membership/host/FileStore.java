package io.rondo.membership.host;

import org.jspecify.annotations.Nullable;

/** A few small named files in the node's data directory. Membership adds checksums. */
public interface FileStore {
    /** The contents of {@code name}, or null if it was never written. */
    byte @Nullable [] read(String name);

    /** Replaces {@code name} atomically, and returns when the change is durable. */
    void write(String name, byte[] contents);
}

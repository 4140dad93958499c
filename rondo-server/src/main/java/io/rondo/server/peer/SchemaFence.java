package io.rondo.server.peer;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The lowest schema version under which a statement may still run. Every engine frame carries it, so a node that has
 * heard from a majority of a range knows of every schema change that completed earlier. Thread-safe.
 */
public final class SchemaFence {
    private final LongSupplier localVersion;
    private final AtomicLong peerVersion = new AtomicLong();

    /** @param localVersion the fence of the schema that this node holds */
    public SchemaFence(LongSupplier localVersion) {
        this.localVersion = localVersion;
    }

    /** Never decreases. It may be above the version of this node's schema. */
    public long getVersion() {
        return Math.max(localVersion.getAsLong(), peerVersion.get());
    }

    void recordPeerVersion(long version) {
        // All loops share this variable, so they write it only when it rises.
        if (version > peerVersion.get()) {
            peerVersion.accumulateAndGet(version, Math::max);
        }
    }
}

package io.rondo.server.peer;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The lowest schema version under which a statement may still run. Every engine frame carries it, so a node that has
 * heard from a majority of a range knows of every schema change that completed earlier. Thread-safe.
 */
public final class SchemaFence {
    /** Fetches schemas on demand. Thread-safe. */
    @FunctionalInterface
    public interface SchemaRequests {
        /** Notes that {@code nodeId} holds a schema of at least {@code version}. */
        void requestSchema(int nodeId, long version);
    }

    private final LongSupplier localVersion;
    private final SchemaRequests requests;
    private final AtomicLong peerVersion = new AtomicLong();

    /** @param localVersion the fence of the schema that this node holds */
    public SchemaFence(LongSupplier localVersion, SchemaRequests requests) {
        this.requests = requests;
        this.localVersion = localVersion;
    }

    /** Never decreases. It is above the version of this node's schema only after {@link #recordPeerVersion}. */
    public long getVersion() {
        return Math.max(localVersion.getAsLong(), peerVersion.get());
    }

    /** {@link #getVersion}, negated if this node lacks its schema. */
    long getSignedVersion() {
        long storedVersion = localVersion.getAsLong();
        long receivedVersion = peerVersion.get();
        return receivedVersion > storedVersion ? -receivedVersion : storedVersion;
    }

    void requestSchema(int nodeId, long version) {
        requests.requestSchema(nodeId, version);
    }

    /** Enforces a fence whose sender may lack the schema too. Only releases before 0.6.0 start to spread such a fence. */
    void recordPeerVersion(long version) {
        // All loops share this variable, so they write it only when it rises.
        if (version > peerVersion.get()) {
            peerVersion.accumulateAndGet(version, Math::max);
        }
    }
}

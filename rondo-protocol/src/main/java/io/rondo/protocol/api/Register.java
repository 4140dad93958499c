package io.rondo.protocol.api;

import java.util.function.Consumer;

/**
 * A versioned value in the metadata partition, such as the schema. Every node caches it durably, and gossip spreads
 * new versions. Implementations are thread-safe; callbacks and listeners may run on any thread.
 */
public interface Register {
    /** Version 0, with no bytes, is the value before the first write. */
    record Value(long version, byte[] bytes) {}

    /** The arguments of a compare-and-set of {@code register}. */
    record Update(Register register, long expectedVersion, byte[] bytes) {}

    /** The newest value that this node knows. Never waits. */
    Value getCached();

    /** Calls {@code listener} each time the cached value advances. */
    void addListener(Consumer<Value> listener);

    /** Reads the current value linearizably, and advances the cache before the callback. */
    void refresh(Callback<Value> callback);

    /**
     * Writes {@code bytes} as version {@code expectedVersion + 1} if the current version is {@code expectedVersion}.
     * In both cases the cache advances before the callback.
     */
    void compareAndSet(long expectedVersion, byte[] bytes, Callback<Boolean> callback);

    /**
     * Like {@link #compareAndSet}, and atomic with {@code other}, an update of another register of this node: both apply or neither.
     * Both expected versions must come from the caches, of which the other advances first.
     */
    void compareAndSetBoth(long expectedVersion, byte[] bytes, Update other, Callback<Boolean> callback);
}

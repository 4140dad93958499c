package io.rondo.cql.bytes;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one reusable working object for each thread. An object that has been taken is not handed out again until it is
 * released, so nested use is safe, and after an exception the half-used object is simply dropped.
 *
 * <p>The object is replaced regularly, so that it stays in the young generation. Under G1, each store of a reference into an older
 * object executes a memory fence.
 */
public final class ThreadCache<T> {
    private static final int MAX_USE_COUNT = 256;

    private static final class Slot<T> {
        int useCount;

        @Nullable
        T value;
    }

    private final Supplier<T> factory;
    private final FastThreadLocal<Slot<T>> slots = new FastThreadLocal<>() {
        @Override
        protected Slot<T> initialValue() {
            return new Slot<>();
        }
    };

    public ThreadCache(Supplier<T> factory) {
        this.factory = factory;
    }

    public T take() {
        Slot<T> slot = slots.get();
        T value = slot.value;
        slot.value = null;
        return value == null ? factory.get() : value;
    }

    public void release(T value) {
        Slot<T> slot = slots.get();
        if (++slot.useCount < MAX_USE_COUNT) {
            slot.value = value;
        } else {
            slots.set(new Slot<>());
        }
    }
}

package io.rondo.cql.bytes;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one reusable working object for each thread. An object that has been taken is not handed out again until it is
 * released, so nested use is safe, and after an exception the half-used object is simply dropped.
 */
public final class ThreadCache<T> {
    private static final class Slot<T> {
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
        slots.get().value = value;
    }
}

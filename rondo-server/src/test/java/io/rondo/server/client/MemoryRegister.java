package io.rondo.server.client;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Register;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** One node's view of a register in memory. Nothing spreads a new version; a node has to ask for it. */
final class MemoryRegister implements Register {
    static final Value INITIAL = new Value(0, new byte[0]);

    private final AtomicReference<Value> shared;
    private final List<Consumer<Value>> listeners = new CopyOnWriteArrayList<>();
    private volatile Value cached = INITIAL;

    MemoryRegister(AtomicReference<Value> shared) {
        this.shared = shared;
    }

    synchronized void catchUp() {
        if (shared.get().version() > cached.version()) {
            cached = shared.get();
            listeners.forEach(listener -> listener.accept(cached));
        }
    }

    @Override
    public Value getCached() {
        return cached;
    }

    @Override
    public void addListener(Consumer<Value> listener) {
        listeners.add(listener);
    }

    @Override
    public void refresh(Callback<Value> callback) {
        catchUp();
        callback.onSuccess(cached);
    }

    @Override
    public void compareAndSet(long expectedVersion, byte[] bytes, Callback<Boolean> callback) {
        Value current = shared.get();
        boolean isWritten = current.version() == expectedVersion
                && shared.compareAndSet(current, new Value(expectedVersion + 1, bytes));
        catchUp();
        callback.onSuccess(isWritten);
    }
}

package io.rondo.server.client;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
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

    private final List<MemoryRegister> prerequisites;

    /** Whether {@link #refresh} reaches a majority. */
    volatile boolean isAvailable = true;

    /** Receives the execution of each {@link #compareAndSet}. */
    volatile Consumer<Runnable> writeInterceptor = Runnable::run;

    /** Receives the delivery of each result of {@link #compareAndSet}. */
    volatile Consumer<Runnable> writeResultInterceptor = Runnable::run;

    /** @param prerequisites the registers that a node stores before this one whenever it fetches it */
    MemoryRegister(AtomicReference<Value> shared, MemoryRegister... prerequisites) {
        this.shared = shared;
        this.prerequisites = List.of(prerequisites);
    }

    synchronized void catchUp() {
        Value current = shared.get();
        prerequisites.forEach(MemoryRegister::catchUp);
        if (current.version() > cached.version()) {
            cached = current;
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
        if (isAvailable) {
            catchUp();
            callback.onSuccess(cached);
        } else {
            callback.onFailure(Failure.UNAVAILABLE);
        }
    }

    @Override
    public void compareAndSet(long expectedVersion, byte[] bytes, Callback<Boolean> callback) {
        applyUpdates(List.of(new Update(this, expectedVersion, bytes)), callback);
    }

    @Override
    public void compareAndSetBoth(long expectedVersion, byte[] bytes, Update other, Callback<Boolean> callback) {
        applyUpdates(List.of(other, new Update(this, expectedVersion, bytes)), callback);
    }

    private void applyUpdates(List<Update> updates, Callback<Boolean> callback) {
        writeInterceptor.accept(() -> {
            boolean isWritten = writeAtomically(updates);
            catchUp();
            writeResultInterceptor.accept(() -> callback.onSuccess(isWritten));
        });
    }

    private static synchronized boolean writeAtomically(List<Update> updates) {
        boolean isApplicable =
                updates.stream().allMatch(update -> getShared(update).get().version() == update.expectedVersion());
        if (isApplicable) {
            updates.forEach(update -> getShared(update).set(new Value(update.expectedVersion() + 1, update.bytes())));
        }
        return isApplicable;
    }

    private static AtomicReference<Value> getShared(Update update) {
        return ((MemoryRegister) update.register()).shared;
    }
}

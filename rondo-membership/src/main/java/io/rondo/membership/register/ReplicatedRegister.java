package io.rondo.membership.register;

import io.rondo.membership.message.Revision;
import io.rondo.membership.runtime.Context;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Register;
import java.util.List;
import java.util.function.Consumer;

/** Reads and writes a register through the database, and keeps its cache up to date with what it sees. */
final class ReplicatedRegister implements Register {
    /** Every version that is a multiple of this is stored whole, and replaces the revisions before it. */
    private static final int SNAPSHOT_INTERVAL = 64;

    private final Context context;
    private final RegisterName name;
    private final RegisterCache cache;
    private final Registers registers;

    ReplicatedRegister(Context context, RegisterName name, RegisterCache cache, Registers registers) {
        this.context = context;
        this.name = name;
        this.cache = cache;
        this.registers = registers;
    }

    @Override
    public Value getCached() {
        return cache.getValue();
    }

    @Override
    public void addListener(Consumer<Value> listener) {
        cache.addListener(listener);
    }

    @Override
    public void refresh(Callback<Value> callback) {
        runWhenReady(
                callback, () -> registers.readAll(() -> callback.onSuccess(cache.getValue()), callback::onFailure));
    }

    @Override
    public void compareAndSet(long expectedVersion, byte[] bytes, Callback<Boolean> callback) {
        if (bytes.length > RegisterCache.MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "register " + name + " is limited to " + RegisterCache.MAX_VALUE_BYTES + " bytes: " + bytes.length);
        }
        Runnable write = () -> writeRevision(new Value(expectedVersion + 1, bytes), callback);
        runWhenReady(callback, () -> {
            if (name != RegisterName.CLUSTER && cache.getValue().version() == expectedVersion) {
                write.run();
            } else {
                registers.readAll(write, callback::onFailure);
            }
        });
    }

    private void runWhenReady(Callback<?> callback, Runnable task) {
        context.host.executor().execute(() -> {
            if (context.isReady()) {
                task.run();
            } else {
                callback.onFailure(Failure.UNAVAILABLE);
            }
        });
    }

    private void writeRevision(Value value, Callback<Boolean> callback) {
        Value base = cache.getValue();
        if (value.version() != base.version() + 1) {
            callback.onSuccess(false);
            return;
        }
        Revision revision = value.version() % SNAPSHOT_INTERVAL == 0
                ? RegisterCache.createSnapshot(value)
                : new Revision(base.version(), value.version(), Patch.create(base.bytes(), value.bytes()));
        context.host
                .database()
                .submit(
                        new RegisterWrite(name, revision),
                        context.<byte[]>createCallback(
                                result -> {
                                    if (RegisterWrite.isApplied(result)) {
                                        cache.advance(List.of(revision));
                                        callback.onSuccess(true);
                                    } else {
                                        registers.readAll(() -> callback.onSuccess(false), callback::onFailure);
                                    }
                                },
                                failure -> {
                                    if (failure == Failure.TIMEOUT) {
                                        registers.refreshAll();
                                    }
                                    callback.onFailure(failure);
                                }));
    }
}

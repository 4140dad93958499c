package io.rondo.membership.register;

import io.rondo.membership.message.Revision;
import io.rondo.membership.runtime.Context;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Register;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
        checkLength(bytes);
        Runnable write = () -> writeRevision(new Value(expectedVersion + 1, bytes), callback);
        runWhenReady(callback, () -> {
            if (name != RegisterName.CLUSTER && cache.getValue().version() == expectedVersion) {
                write.run();
            } else {
                registers.readAll(write, callback::onFailure);
            }
        });
    }

    @Override
    public void compareAndSetBoth(long expectedVersion, byte[] bytes, Update other, Callback<Boolean> callback) {
        ReplicatedRegister otherRegister = (ReplicatedRegister) other.register();
        checkLength(bytes);
        otherRegister.checkLength(other.bytes());
        runWhenReady(callback, () -> {
            RegisterWrite otherWrite = otherRegister.createWrite(new Value(other.expectedVersion() + 1, other.bytes()));
            RegisterWrite write = createWrite(new Value(expectedVersion + 1, bytes));
            if (otherWrite == null || write == null) {
                callback.onSuccess(false);
                return;
            }
            submitWrite(
                    new JointRegisterWrite(otherWrite, write),
                    () -> {
                        otherRegister.advanceCache(otherWrite);
                        advanceCache(write);
                    },
                    callback);
        });
    }

    private void checkLength(byte[] bytes) {
        if (bytes.length > RegisterCache.MAX_VALUE_BYTES) {
            throw new IllegalArgumentException(
                    "register " + name + " is limited to " + RegisterCache.MAX_VALUE_BYTES + " bytes: " + bytes.length);
        }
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
        RegisterWrite write = createWrite(value);
        if (write == null) {
            callback.onSuccess(false);
        } else {
            submitWrite(write, () -> advanceCache(write), callback);
        }
    }

    /** Null unless {@code value} succeeds the cached version. */
    private @Nullable RegisterWrite createWrite(Value value) {
        Value base = cache.getValue();
        if (value.version() != base.version() + 1) {
            return null;
        }
        Revision revision = value.version() % SNAPSHOT_INTERVAL == 0
                ? RegisterCache.createSnapshot(value)
                : new Revision(base.version(), value.version(), Patch.create(base.bytes(), value.bytes()));
        return new RegisterWrite(name, revision);
    }

    private void advanceCache(RegisterWrite write) {
        cache.advance(List.of(write.revision()));
    }

    private void submitWrite(Command command, Runnable onApplied, Callback<Boolean> callback) {
        context.host
                .database()
                .submit(
                        command,
                        context.<byte[]>createCallback(
                                result -> {
                                    if (RegisterWrite.isApplied(result)) {
                                        onApplied.run();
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

package io.rondo.cql;

import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An immutable value kept in a {@link Register}, decoded once for each version. Thread-safe. */
public final class StoredValue<T> {
    public static final int MAX_BYTES = 4 << 20;

    /** An attempt fails only because another update succeeded, so this bounds the number of concurrent updates. */
    private static final int MAX_ATTEMPT_COUNT = 256;

    public interface Codec<T> {
        int getFormatVersion();

        /** The value before the first write. */
        T getInitialValue();

        void write(T value, ByteWriter writer);

        T read(ByteReader reader);

        /** The encoded bytes of {@code value} that have their own bound, and do not count towards {@link #MAX_BYTES}. */
        default int countExemptBytes(T value) {
            return 0;
        }

        default byte[] encode(T value) {
            ByteWriter writer = Writers.create(1024).writeByte(getFormatVersion());
            write(value, writer);
            return writer.toArray();
        }

        default T decode(byte[] bytes) {
            ByteReader reader = new ByteReader(bytes);
            checkFormatVersion(reader, getFormatVersion());
            return read(reader);
        }
    }

    /** What an edit does to one version. */
    public enum Effect {
        CHANGE,
        NO_OP,
        FAILURE,
        /** A concurrent update has made the change, but a later copy of the statement would make it again. */
        ALREADY_APPLIED
    }

    /** Is consulted between the edit of a version and its result. */
    public interface Guard {
        Guard NONE = (_, _) -> CompletableFuture.completedFuture(true);

        /**
         * True permits the attempt, and false repeats it on the cluster's current value. A guard that has answered the request
         * itself never completes.
         */
        CompletableFuture<Boolean> checkAttempt(long version, Effect effect);
    }

    /** Is consulted before each attempt to write a change. */
    public interface JointUpdate<T> {
        /** The update of another register that must be atomic with {@code change}, or null. */
        Register.@Nullable Update createUpdate(Change<T> change);
    }

    public record Snapshot<T>(long version, T value) {}

    public record Change<T>(T before, T after) {}

    private final Register register;
    private final Codec<T> codec;
    private final Executor executor;
    private volatile Snapshot<T> snapshot;
    private volatile CompletableFuture<Snapshot<T>> sharedRefresh;

    public StoredValue(Register register, Codec<T> codec, Executor executor) {
        this.register = register;
        this.codec = codec;
        this.executor = executor;
        snapshot = new Snapshot<>(0, codec.getInitialValue());
        sharedRefresh = CompletableFuture.completedFuture(snapshot);
        addListener(() -> sharedRefresh.complete(getSnapshot()));
    }

    /** Reads the first byte of a stored value, and throws unless it is {@code expectedVersion}. */
    public static void checkFormatVersion(ByteReader reader, int expectedVersion) {
        int formatVersion = reader.readByte();
        if (formatVersion != expectedVersion) {
            throw new IllegalStateException("The metadata has format version " + formatVersion
                    + ", but this node reads only version " + expectedVersion);
        }
    }

    /** The newest version that this node knows. Decodes nothing. */
    public long getVersion() {
        return register.getCached().version();
    }

    public int getByteCount() {
        return register.getCached().bytes().length;
    }

    /** The newest value that this node knows. */
    public Snapshot<T> getSnapshot() {
        Register.Value cached = register.getCached();
        Snapshot<T> current = snapshot;
        if (current.version() < cached.version()) {
            current = new Snapshot<>(cached.version(), codec.decode(cached.bytes()));
            snapshot = current;
        }
        return current;
    }

    /** Runs {@code listener} on the executor after each advance. */
    public void addListener(Runnable listener) {
        register.addListener(_ -> executor.execute(listener));
    }

    /** Catches up with the cluster. Any failure is Unavailable or Overloaded, because nothing was written. */
    public CompletableFuture<Snapshot<T>> refresh() {
        CompletableFuture<Register.Value> refreshed = new CompletableFuture<>();
        register.refresh(createCallback(refreshed, Failure.UNAVAILABLE));
        return refreshed.thenApplyAsync(_ -> getSnapshot(), executor);
    }

    /**
     * Unless this node has {@code version}, waits for the next advance or for a {@link #refresh} that all callers share.
     * That refresh may have started before the version existed.
     */
    public synchronized CompletableFuture<Snapshot<T>> refreshIfBelow(long version) {
        if (getVersion() >= version) {
            return CompletableFuture.completedFuture(getSnapshot());
        }
        if (sharedRefresh.isDone()) {
            sharedRefresh = refresh();
        }
        return sharedRefresh;
    }

    /**
     * Applies {@code edit} atomically to the cluster's current value. It runs on the executor, possibly several times,
     * and may throw to fail the update. An unchanged value is not written.
     */
    public CompletableFuture<Change<T>> update(UnaryOperator<T> edit) {
        return updateSnapshot(current -> edit.apply(current.value()));
    }

    /** Like {@link #update}. A changed value gets the version after that of the snapshot. */
    public CompletableFuture<Change<T>> updateSnapshot(Function<Snapshot<T>, T> edit) {
        return updateSnapshot(edit, Guard.NONE);
    }

    public CompletableFuture<Change<T>> updateSnapshot(Function<Snapshot<T>, T> edit, Guard guard) {
        return updateSnapshot(edit, guard, _ -> null);
    }

    public CompletableFuture<Change<T>> updateSnapshot(
            Function<Snapshot<T>, T> edit, Guard guard, JointUpdate<T> jointUpdate) {
        return refresh().thenComposeAsync(_ -> attemptUpdate(edit, guard, jointUpdate, MAX_ATTEMPT_COUNT), executor);
    }

    /** Applies {@code edit} to the newest value that this node knows, for the {@link JointUpdate} of another register. */
    public Register.Update createUpdate(UnaryOperator<T> edit) {
        Snapshot<T> current = getSnapshot();
        return new Register.Update(register, current.version(), encode(edit.apply(current.value())));
    }

    private CompletableFuture<Change<T>> attemptUpdate(
            Function<Snapshot<T>, T> edit, Guard guard, JointUpdate<T> jointUpdate, int remainingAttemptCount) {
        if (remainingAttemptCount == 0) {
            throw CqlException.ofWriteFailure(Failure.METADATA_CONTENTION);
        }
        Snapshot<T> current = getSnapshot();
        CompletableFuture<T> edited = CompletableFuture.completedFuture(current).thenApply(edit);
        Effect effect = edited.thenApply(value -> value.equals(current.value()) ? Effect.NO_OP : Effect.CHANGE)
                .exceptionally(_ -> Effect.FAILURE)
                .join();
        return guard.checkAttempt(current.version(), effect)
                .thenCompose(isPermitted -> {
                    if (!isPermitted) {
                        return refresh().thenApply(_ -> false);
                    }
                    return effect == Effect.NO_OP
                            ? CompletableFuture.completedFuture(true)
                            : writeValue(current, edited.join(), jointUpdate);
                })
                .thenCompose(isDone -> isDone
                        ? CompletableFuture.completedFuture(new Change<>(current.value(), edited.join()))
                        : attemptUpdate(edit, guard, jointUpdate, remainingAttemptCount - 1));
    }

    private CompletableFuture<Boolean> writeValue(Snapshot<T> current, T value, JointUpdate<T> jointUpdate) {
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        Callback<Boolean> callback = createCallback(written, Failure.TIMEOUT);
        Register.Update other = jointUpdate.createUpdate(new Change<>(current.value(), value));
        if (other == null) {
            register.compareAndSet(current.version(), encode(value), callback);
        } else {
            register.compareAndSetBoth(current.version(), encode(value), other, callback);
        }
        return written.thenApplyAsync(Function.identity(), executor);
    }

    private byte[] encode(T value) {
        byte[] bytes = codec.encode(value);
        int byteCount = bytes.length - codec.countExemptBytes(value);
        if (byteCount > MAX_BYTES) {
            throw CqlException.invalid(
                    "The change would grow the metadata to " + byteCount + " bytes; the limit is " + MAX_BYTES);
        }
        return bytes;
    }

    /** Completes {@code future}. A timeout is reported as {@code timeoutMeaning}. */
    public static <R> Callback<R> createCallback(CompletableFuture<R> future, Failure timeoutMeaning) {
        return new Callback<>() {
            @Override
            public void onSuccess(R result) {
                future.complete(result);
            }

            @Override
            public void onFailure(Failure failure) {
                future.completeExceptionally(
                        CqlException.ofWriteFailure(failure == Failure.TIMEOUT ? timeoutMeaning : failure));
            }
        };
    }
}

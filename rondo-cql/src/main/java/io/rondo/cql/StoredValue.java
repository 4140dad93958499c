package io.rondo.cql;

import io.rondo.cql.bytes.ByteReader;
import io.rondo.cql.bytes.ByteWriter;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Register;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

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
    }

    public record Snapshot<T>(long version, T value) {}

    /** One change of the value. Its methods run on the executor, and {@link #apply} may run several times. */
    public interface Update<T> {
        /** Returns the new value, or throws a {@link CqlException}. An equal value is not written. */
        T apply(T current);

        void onSuccess(T before, T after);

        void onError(RuntimeException error);
    }

    private final Register register;
    private final Codec<T> codec;
    private final Executor executor;
    private volatile Snapshot<T> snapshot;

    public StoredValue(Register register, Codec<T> codec, Executor executor) {
        this.register = register;
        this.codec = codec;
        this.executor = executor;
        snapshot = new Snapshot<>(0, codec.getInitialValue());
    }

    /** The newest version that this node knows. Decodes nothing. */
    public long getVersion() {
        return register.getCached().version();
    }

    /** The newest value that this node knows. */
    public Snapshot<T> getSnapshot() {
        Register.Value cached = register.getCached();
        Snapshot<T> current = snapshot;
        if (current.version() < cached.version()) {
            current = new Snapshot<>(cached.version(), decode(cached.bytes()));
            snapshot = current;
        }
        return current;
    }

    /** Runs {@code listener} on the executor after each advance. */
    public void addListener(Runnable listener) {
        register.addListener(_ -> executor.execute(listener));
    }

    /** Catches up with the cluster, then runs one of the two callbacks on the executor. */
    public void refresh(Runnable onSuccess, Consumer<Failure> onFailure) {
        register.refresh(createCallback(_ -> onSuccess.run(), onFailure));
    }

    /** Applies {@code update} atomically to the cluster's current value. */
    public void update(Update<T> update) {
        refresh(
                () -> attemptUpdate(update, MAX_ATTEMPT_COUNT),
                // Nothing has been written yet, so a timeout is a definite failure too.
                failure -> update.onError(
                        CqlException.ofWriteFailure(failure == Failure.TIMEOUT ? Failure.UNAVAILABLE : failure)));
    }

    private void attemptUpdate(Update<T> update, int remainingAttemptCount) {
        try {
            if (remainingAttemptCount == 0) {
                throw CqlException.ofWriteFailure(Failure.OVERLOADED);
            }
            Snapshot<T> before = getSnapshot();
            T after = update.apply(before.value());
            if (after.equals(before.value())) {
                update.onSuccess(after, after);
                return;
            }
            Consumer<Boolean> onResult = isWritten -> {
                if (isWritten) {
                    update.onSuccess(before.value(), after);
                } else {
                    attemptUpdate(update, remainingAttemptCount - 1);
                }
            };
            register.compareAndSet(
                    before.version(),
                    encode(after),
                    createCallback(onResult, failure -> update.onError(CqlException.ofWriteFailure(failure))));
        } catch (RuntimeException error) {
            update.onError(error);
        }
    }

    private byte[] encode(T value) {
        ByteWriter writer = new ByteWriter(1024).writeByte(codec.getFormatVersion());
        codec.write(value, writer);
        if (writer.getLength() > MAX_BYTES) {
            throw CqlException.invalid("The change would grow the metadata to " + writer.getLength()
                    + " bytes; the limit is " + MAX_BYTES);
        }
        return writer.toArray();
    }

    private T decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int formatVersion = reader.readByte();
        if (formatVersion != codec.getFormatVersion()) {
            throw new IllegalStateException("The metadata has format version " + formatVersion
                    + ", but this node reads only version " + codec.getFormatVersion());
        }
        return codec.read(reader);
    }

    private <R> Callback<R> createCallback(Consumer<R> onSuccess, Consumer<Failure> onFailure) {
        return new Callback<>() {
            @Override
            public void onSuccess(R result) {
                executor.execute(() -> onSuccess.accept(result));
            }

            @Override
            public void onFailure(Failure failure) {
                executor.execute(() -> onFailure.accept(failure));
            }
        };
    }
}

package io.rondo.cql.index;

import io.rondo.cql.row.Limits;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Submits a command that may find that it needs further keys, which depend on stored rows. It then changes nothing, and is submitted again
 * with them.
 */
final class Submission implements Callback<byte[]> {
    /** A computed value needs two attempts, and one more if a unique entry names its former owner. Further ones follow concurrent writes. */
    private static final int MAX_ATTEMPT_COUNT = 48;

    /** A query needs about five round trips from its {@link InsertHold} to the release, and each attempt takes one. */
    private static final int MAX_OBEYING_ATTEMPT_COUNT = 16;

    /** The keys of the rows of a request and of their former owners. Only concurrent writes can add more. */
    private static final long MAX_DECLARED_BYTES = 3L * Limits.MAX_REQUEST_BYTES;

    private final BiConsumer<Declaration, Callback<byte[]>> submitter;
    private final Declaration declaration;
    private final Callback<ByteReader> callback;
    private int attemptCount = 1;

    private Submission(
            BiConsumer<Declaration, Callback<byte[]>> submitter,
            Declaration declaration,
            Callback<ByteReader> callback) {
        this.submitter = submitter;
        this.declaration = declaration;
        this.callback = callback;
    }

    /** Passes to {@code callback} what the command has written after {@link #startResult}. */
    static void submit(
            BiConsumer<Declaration, Callback<byte[]>> submitter,
            Declaration declaration,
            Callback<ByteReader> callback) {
        submitter.accept(declaration, new Submission(submitter, declaration, callback));
    }

    /** The result of a command that has changed nothing, and needs {@code keys}, which are not empty. */
    static byte[] encodeNeededKeys(List<byte[]> keys) {
        return new ByteWriter().writeByteArrays(keys).toArray();
    }

    /** Empty if the command has run. */
    static List<byte[]> readNeededKeys(ByteReader result) {
        return result.readList(ByteReader::readBytes);
    }

    /** Starts the result of a command that has run. */
    static ByteWriter startResult() {
        return new ByteWriter().writeByteArrays(List.of());
    }

    @Override
    public void onSuccess(byte[] result) {
        ByteReader reader = new ByteReader(result);
        List<byte[]> neededKeys = readNeededKeys(reader);
        if (neededKeys.isEmpty()) {
            callback.onSuccess(reader);
        } else if (++attemptCount > MAX_ATTEMPT_COUNT
                || countBytes(declaration.keys()) + countBytes(neededKeys) > MAX_DECLARED_BYTES) {
            callback.onFailure(Failure.CONTENTION);
        } else {
            boolean obeysHolds = declaration.obeysHolds() && attemptCount <= MAX_OBEYING_ATTEMPT_COUNT;
            submitter.accept(new Declaration(declaration.keys(), obeysHolds).withKeys(neededKeys), this);
        }
    }

    @Override
    public void onFailure(Failure failure) {
        callback.onFailure(failure);
    }

    private static long countBytes(List<byte[]> keys) {
        return keys.stream().mapToLong(key -> key.length).sum();
    }
}

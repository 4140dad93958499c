package io.rondo.cql.resend;

import io.rondo.cql.CqlException;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a {@link GuardedWrite} needs from the request's pipeline. */
public interface ClientRequest {
    interface StatementVisitor {
        /** Receives a statement, which has either {@code preparedId} or {@code text}. */
        void visitStatement(byte @Nullable [] preparedId, String text, byte[] @Nullable [] values);
    }

    void visitStatements(StatementVisitor visitor);

    boolean isBatch();

    /** Whether the request executes a prepared statement. */
    boolean isPrepared();

    /** The {@code UNPREPARED} error that the caller is about to send, or null if the driver might not retry after it. */
    @Nullable
    CqlException reserveUnpreparedError();

    void submit(Command command, Callback<byte[]> callback);

    /** Runs {@code action} on a thread of the pipeline, once {@code future} succeeds. */
    <T> void continueAfter(CompletableFuture<T> future, Consumer<T> action);

    void fail(CqlException error);
}

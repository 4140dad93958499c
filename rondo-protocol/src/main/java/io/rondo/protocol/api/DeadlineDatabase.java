package io.rondo.protocol.api;

import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A {@link Database} for requests that may already have waited elsewhere. {@code deadlineMicros} is a monotonic time. A call that is
 * still queued then is refused, and has no effect. A command that has been proposed is never dropped.
 */
public interface DeadlineDatabase extends Database {
    /** See {@link Database#submit}. */
    void submit(Command command, long deadlineMicros, Callback<byte[]> callback);

    /** See {@link Database#read}. */
    void read(List<Span> spans, long deadlineMicros, Callback<ReadResult> callback);

    /**
     * Asks the node of {@code origin} about its response to a write to {@code token}, over the connections of transactions. This is one
     * attempt, whose failure gives {@link ResponseStatus#UNREACHABLE}.
     */
    default CompletableFuture<ResponseStatus> tryFetchResponseStatus(long token, WriteOrigin origin) {
        return CompletableFuture.completedFuture(ResponseStatus.UNREACHABLE);
    }

    /** Lets {@code source} answer {@link #tryFetchResponseStatus} for this node. It may be called on any event loop. */
    default void setResponseStatusSource(Function<WriteOrigin, CompletableFuture<ResponseStatus>> source) {}
}

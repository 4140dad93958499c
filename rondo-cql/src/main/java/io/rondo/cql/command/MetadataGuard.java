package io.rondo.cql.command;

import io.rondo.cql.StoredValue;
import io.rondo.cql.command.StampedWriteCommand.EarlierResponse;
import io.rondo.cql.command.StampedWriteCommand.Refusal;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.StampedFrame;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Stops a change of the schema or the roles that may be a driver's copy of one that has run, and answers its request. */
public final class MetadataGuard implements StoredValue.Guard {
    private final StampedFrame frame;
    private final RefusalHandler refusalHandler;
    private final Database database;
    private final Executor executor;
    private EarlierResponse earlierResponse = EarlierResponse.UNCHECKED;

    /** The refusal of any further attempt. */
    private byte @Nullable [] nextRefusal;

    private MetadataGuard(Execution execution, StampedFrame frame, Database database, Executor executor) {
        this.database = database;
        this.frame = frame;
        refusalHandler = new RefusalHandler(execution, frame);
        this.executor = executor;
    }

    public static StoredValue.Guard create(Execution execution, Database database, Executor executor) {
        StampedFrame frame = execution.supportsRelease06() ? execution.stampFrame() : null;
        return frame == null ? StoredValue.Guard.NONE : new MetadataGuard(execution, frame, database, executor);
    }

    @Override
    public CompletableFuture<Boolean> checkAttempt(long version, boolean isNoOp) {
        if (nextRefusal != null && !isNoOp) {
            return handleResult(nextRefusal);
        }
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        // The change has not started, even if its receipt commits after a timeout.
        database.submit(
                new MetadataReceiptCommand(frame.getStamp(), earlierResponse, version, isNoOp),
                StoredValue.createCallback(result, Failure.UNAVAILABLE));
        return result.thenComposeAsync(this::handleResult, executor);
    }

    private CompletableFuture<Boolean> handleResult(byte[] result) {
        if (Refusal.findIn(result) == null) {
            if (MetadataReceiptCommand.isPermittedOnce(result)) {
                nextRefusal = Refusal.DUPLICATE.encode(Refusal.readOrigin(result));
            }
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> retry = new CompletableFuture<>();
        refusalHandler.handleRefusal(result, response -> {
            earlierResponse = response;
            retry.complete(false);
        });
        return retry;
    }
}

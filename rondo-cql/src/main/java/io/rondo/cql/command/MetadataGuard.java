package io.rondo.cql.command;

import io.rondo.cql.StoredValue;
import io.rondo.cql.command.MetadataReceiptCommand.Responses;
import io.rondo.cql.command.MetadataReceiptCommand.Verdict;
import io.rondo.cql.command.StampedWriteCommand.Refusal;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.StampedFrame;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.bytes.ByteReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Stops a change of the schema or the roles that may be a driver's copy of one that has run, and answers its request. */
public final class MetadataGuard implements StoredValue.Guard {
    /** A check times out after a second, and a schema change that competes with others can take longer. */
    private static final int MAX_RESPONSE_CHECK_COUNT = 4;

    private final StampedFrame frame;
    private final RefusalHandler refusalHandler;
    private final Database database;
    private final Executor executor;
    private List<WriteOrigin> checkedOrigins = List.of();
    private Responses responses = Responses.POSSIBLY_LOST;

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
    public CompletableFuture<Boolean> checkAttempt(long version, StoredValue.Effect effect) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        // The change has not started, even if its receipt commits after a timeout.
        database.submit(
                new MetadataReceiptCommand(frame.getStamp(), version, effect, checkedOrigins, responses),
                StoredValue.createCallback(result, Failure.UNAVAILABLE));
        return result.thenComposeAsync(this::handleResult, executor);
    }

    private CompletableFuture<Boolean> handleResult(byte[] result) {
        if (Refusal.findIn(result) != null) {
            CompletableFuture<Boolean> retry = new CompletableFuture<>();
            refusalHandler.handleRefusal(result, _ -> retry.complete(false));
            return retry;
        }
        ByteReader reader = new ByteReader(result);
        return switch (Verdict.values()[reader.readByte()]) {
            case PERMITTED -> completeAfter(reader.readLong(), true);
            case IN_TRANSIT -> {
                responses = Responses.RECEIVED;
                yield completeAfter(reader.readLong(), false);
            }
            case UNCHECKED -> checkResponses(reader.readList(WriteReceipt::readOrigin));
        };
    }

    private CompletableFuture<Boolean> completeAfter(long delayMicros, boolean isPermitted) {
        return delayMicros == 0
                ? CompletableFuture.completedFuture(isPermitted)
                : CompletableFuture.supplyAsync(
                        () -> isPermitted,
                        CompletableFuture.delayedExecutor(delayMicros, TimeUnit.MICROSECONDS, executor));
    }

    private CompletableFuture<Boolean> checkResponses(List<WriteOrigin> origins) {
        CompletableFuture<Boolean> allSent = CompletableFuture.completedFuture(true);
        for (WriteOrigin origin : origins) {
            allSent = allSent.thenCombine(checkResponse(origin, MAX_RESPONSE_CHECK_COUNT), Boolean::logicalAnd);
        }
        return allSent.thenApply(areSent -> {
            checkedOrigins = origins;
            responses = areSent ? Responses.SENT : Responses.POSSIBLY_LOST;
            return false;
        });
    }

    private CompletableFuture<Boolean> checkResponse(WriteOrigin origin, int remainingCheckCount) {
        CompletableFuture<Boolean> sent = new CompletableFuture<>();
        frame.checkResponseSent(origin, sent::complete);
        return sent.thenCompose(
                isSent -> isSent || remainingCheckCount == 1 ? sent : checkResponse(origin, remainingCheckCount - 1));
    }
}

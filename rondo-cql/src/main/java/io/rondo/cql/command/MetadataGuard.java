package io.rondo.cql.command;

import io.rondo.cql.StoredValue;
import io.rondo.cql.command.MetadataReceiptCommand.Responses;
import io.rondo.cql.command.MetadataReceiptCommand.Verdict;
import io.rondo.cql.command.StampedWriteCommand.Refusal;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.StampedFrame;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.host.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;

/** Stops a change of the schema or the roles that may be a driver's copy of one that has run, and answers its request. */
public final class MetadataGuard implements StoredValue.Guard {
    /** A check times out after a second, and a schema change that competes with others can take longer. */
    private static final int MAX_RESPONSE_CHECK_COUNT = 4;

    private static final long PROCESSING_POLL_MICROS = 25_000;

    private final StampedFrame frame;
    private final RefusalHandler refusalHandler;
    private final Database database;
    private final Executor executor;
    private final Clock clock;
    private final long startMicros;
    private List<WriteOrigin> checkedOrigins = List.of();
    private Responses responses = Responses.POSSIBLY_LOST;

    private MetadataGuard(Execution execution, StampedFrame frame, Database database, Executor executor) {
        this.database = database;
        this.frame = frame;
        refusalHandler = new RefusalHandler(execution, frame);
        this.executor = executor;
        clock = execution.getClock();
        startMicros = clock.getMonotonicMicros();
    }

    public static StoredValue.Guard create(Execution execution, Database database, Executor executor) {
        StampedFrame frame = execution.stampFrame();
        return frame == null ? StoredValue.Guard.NONE : new MetadataGuard(execution, frame, database, executor);
    }

    @Override
    public CompletableFuture<Boolean> checkAttempt(long version, StoredValue.Effect effect) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        // The change has not started, even if its receipt commits after a timeout.
        database.submit(
                new MetadataReceiptCommand(frame.getStamp(), version, effect, checkedOrigins, responses),
                StoredValue.createCallback(result, Failure.UNAVAILABLE));
        return result.thenComposeAsync(encoded -> handleResult(encoded, () -> checkAttempt(version, effect)), executor);
    }

    private CompletableFuture<Boolean> handleResult(byte[] result, Supplier<CompletableFuture<Boolean>> recheck) {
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
            case UNCHECKED -> checkResponses(reader.readList(WriteReceipt::readOrigin), recheck);
        };
    }

    private CompletableFuture<Boolean> completeAfter(long delayMicros, boolean isPermitted) {
        return delayMicros == 0
                ? CompletableFuture.completedFuture(isPermitted)
                : CompletableFuture.supplyAsync(
                        () -> isPermitted,
                        CompletableFuture.delayedExecutor(delayMicros, TimeUnit.MICROSECONDS, executor));
    }

    private CompletableFuture<Boolean> checkResponses(
            List<WriteOrigin> origins, Supplier<CompletableFuture<Boolean>> recheck) {
        CompletableFuture<Responses> leastStatus = origins.stream()
                .map(origin -> checkResponse(origin, MAX_RESPONSE_CHECK_COUNT))
                .reduce((first, second) ->
                        first.thenCombine(second, BinaryOperator.<Responses>minBy(Comparator.naturalOrder())))
                .orElseGet(() -> CompletableFuture.completedFuture(Responses.SENT));
        return leastStatus.thenCompose(status -> {
            checkedOrigins = origins;
            responses = status;
            // A copy that has arrived with this one must be checked before this one is refused, or it would pass for
            // the resend.
            long delayMicros = startMicros + WriteStamp.MAX_REORDERING_MICROS - clock.getMonotonicMicros();
            // If the delay is positive, all of those responses precede this statement, so its attempt has seen their
            // changes.
            return status == Responses.RECEIVED && delayMicros > 0
                    ? completeAfter(delayMicros, true).thenCompose(_ -> recheck.get())
                    : CompletableFuture.completedFuture(false);
        });
    }

    private CompletableFuture<Responses> checkResponse(WriteOrigin origin, int remainingCheckCount) {
        CompletableFuture<ResponseStatus> reply = new CompletableFuture<>();
        frame.fetchResponseStatus(origin, reply::complete);
        return reply.thenCompose(status -> switch (status) {
            case RECEIVED -> CompletableFuture.completedFuture(Responses.RECEIVED);
            case SENT -> CompletableFuture.completedFuture(Responses.SENT);
            case PROCESSING ->
                completeAfter(PROCESSING_POLL_MICROS, true)
                        .thenCompose(_ -> checkResponse(origin, remainingCheckCount));
            case PENDING, POSSIBLY_LOST ->
                remainingCheckCount == 1
                        ? CompletableFuture.completedFuture(Responses.POSSIBLY_LOST)
                        : checkResponse(origin, remainingCheckCount - 1);
        });
    }
}

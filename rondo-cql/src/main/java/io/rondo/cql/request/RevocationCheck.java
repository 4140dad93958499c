package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.auth.AccessControl;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Ensures that this node knows every acknowledged revocation. A read of the metadata does that. So does a read of any other
 * range, because its majority carries the schema fence that the revocation has raised.
 */
record RevocationCheck(Environment environment, AccessControl accessControl) {
    private static final long METADATA_TIMEOUT_MICROS = 200_000;
    private static final int PROBE_COUNT = 16;

    /** Fails as {@code Unavailable} if no majority answers. */
    CompletableFuture<Boolean> fetchRevocations() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        CompletableFuture<Boolean> refresh = accessControl.refreshRoles().thenApply(_ -> result.complete(true));
        CompletableFuture<?> probes = environment
                .executor()
                .withTimeout(refresh.copy(), METADATA_TIMEOUT_MICROS)
                .exceptionally(_ -> false)
                .thenCompose(isRefreshed -> CompletableFuture.allOf(Stream.generate(this::readRandomToken)
                        .limit(isRefreshed ? 0 : PROBE_COUNT)
                        .map(probe -> probe.thenRun(() -> result.complete(true)))
                        .toArray(CompletableFuture<?>[]::new)));
        var _ = CompletableFuture.allOf(refresh, probes)
                .whenComplete((_, _) -> result.completeExceptionally(CqlException.ofWriteFailure(Failure.UNAVAILABLE)));
        return result;
    }

    private CompletableFuture<?> readRandomToken() {
        long token = environment.random().nextLong(Ranges.METADATA_TOKEN + 1, Long.MAX_VALUE);
        CompletableFuture<ReadResult> read = new CompletableFuture<>();
        environment
                .database()
                .read(
                        List.of(Span.ofKey(Keys.allocate(token, 1))),
                        StoredValue.createCallback(read, Failure.UNAVAILABLE));
        return read.thenComposeAsync(
                        _ -> environment
                                .schema()
                                .refreshIfBelow(environment.cluster().getSchemaFence()),
                        environment.executor())
                .thenAccept(schema -> {
                    if (!SchemaCommands.canRaiseFence(schema)) {
                        throw CqlException.ofWriteFailure(Failure.UNAVAILABLE);
                    }
                });
    }
}

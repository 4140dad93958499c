package io.rondo.cli.shell;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import io.rondo.cli.CommandException;
import io.rondo.client.ClientOptions;
import io.rondo.client.RondoClient;
import io.rondo.client.UnknownOutcomeException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Sends the writes of an import concurrently. Each has a request ID, and is settled before the import ends, so that none
 * runs after the writes of a later import.
 */
final class ImportWriter implements AutoCloseable {
    private static final int MAX_PENDING_WRITES = 256;

    /** A node refuses a large write that has waited behind others for a second. */
    private static final int MAX_PENDING_BYTES = 4 << 20;

    private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

    /** Replaces a timeout of zero, which disables the driver's. */
    private static final Duration MAX_TIMEOUT = Duration.ofHours(12);

    private final RondoClient client;
    private final Path file;

    /** By ordering key, oldest first. Writes with one key run one at a time. */
    private final LinkedHashMap<List<Object>, PendingWrite> pendingWrites = new LinkedHashMap<>();

    private long pendingBytes;
    private @Nullable Failure firstFailure;
    private int unknownOutcomeCount;

    private record PendingWrite(CompletableFuture<?> result, long lineNumber, int byteCount) {}

    private record Failure(Throwable cause, long lineNumber) {}

    ImportWriter(CqlSession session, Path file) {
        this.file = file;
        Duration timeout =
                session.getContext().getConfig().getDefaultProfile().getDuration(DefaultDriverOption.REQUEST_TIMEOUT);
        try {
            client = RondoClient.create(
                    session, new ClientOptions(HEDGE_DELAY, timeout.isPositive() ? timeout : MAX_TIMEOUT));
        } catch (IllegalStateException e) {
            throw new CommandException("no node answers; nothing was imported", e);
        }
    }

    /** Throws {@link CommandException} if an earlier write has failed. */
    void startWrite(BoundStatement statement, List<Object> orderingKey, long lineNumber) {
        PendingWrite conflicting = pendingWrites.remove(orderingKey);
        if (conflicting != null) {
            awaitWrite(conflicting);
        }
        while (pendingWrites.size() == MAX_PENDING_WRITES || pendingBytes >= MAX_PENDING_BYTES) {
            awaitWrite(pendingWrites.pollFirstEntry().getValue());
        }
        if (firstFailure != null) {
            finishWrites();
        }
        int byteCount = statement.getValues().stream()
                .mapToInt(value -> value == null ? 0 : value.remaining())
                .sum();
        pendingBytes += byteCount;
        pendingWrites.put(
                orderingKey,
                new PendingWrite(
                        client.writeAsync(client.newWrite(statement)).toCompletableFuture(), lineNumber, byteCount));
    }

    /** Waits for all writes, and throws {@link CommandException} if one has failed. */
    @Override
    public void close() {
        try (client) {
            finishWrites();
        }
    }

    private void finishWrites() {
        pendingWrites.values().forEach(this::awaitWrite);
        pendingWrites.clear();
        if (firstFailure != null) {
            String advice = unknownOutcomeCount == 0
                    ? "importing it again is safe"
                    : unknownOutcomeCount + " writes can still apply, so import it again only once all nodes are up";
            throw new CommandException(
                    "%s, line %d: %s. The file is partly imported; %s"
                            .formatted(
                                    file,
                                    firstFailure.lineNumber(),
                                    firstFailure.cause().getMessage(),
                                    advice),
                    firstFailure.cause());
        }
    }

    private void awaitWrite(PendingWrite write) {
        pendingBytes -= write.byteCount();
        try {
            write.result().join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UnknownOutcomeException) {
                unknownOutcomeCount++;
            }
            if (firstFailure == null) {
                firstFailure = new Failure(requireNonNull(e.getCause()), write.lineNumber());
            }
        }
    }
}

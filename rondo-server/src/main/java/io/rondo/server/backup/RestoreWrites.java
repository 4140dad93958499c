package io.rondo.server.backup;

import io.rondo.protocol.api.Database;
import io.rondo.protocol.backup.RestoreCommand;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** Commits restored rows. */
public final class RestoreWrites {
    private static final int ROWS_PER_COMMAND = 64;

    private RestoreWrites() {}

    /** Blocks until all {@code rows} are committed. After a failure, any of them may still be. */
    public static void submitRows(Database database, List<Write> rows, long schemaVersion) throws IOException {
        CompletableFuture<?>[] results = rows.stream()
                .gather(Gatherers.windowFixed(ROWS_PER_COMMAND))
                .map(batch -> BlockingCalls.<byte[]>startRequest(
                        callback -> database.submit(new RestoreCommand(batch, schemaVersion), callback)))
                .toArray(CompletableFuture<?>[]::new);
        BlockingCalls.awaitResult(CompletableFuture.allOf(results).thenApply(_ -> true));
    }
}

package io.rondo.cql.migration;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.schema.Table;
import java.util.concurrent.CompletableFuture;

/** Holds the background copies of a node, of all tables together, to {@link Migration#maxRowsPerSecond}. Thread-safe. */
final class CopyPacer {
    private final MigrationHost host;

    /** The monotonic time at which the rows so far are within the limit. */
    private long idleMicros = Long.MIN_VALUE;

    CopyPacer(MigrationHost host) {
        this.host = host;
    }

    /** The concurrent copies together then read a second's rows at most. */
    int getMaxPageSize(Table table) {
        int rate = requireNonNull(table.migration()).maxRowsPerSecond();
        return rate == 0 ? Integer.MAX_VALUE : Math.max(1, rate / Migrations.WORKER_COUNT);
    }

    synchronized void addRows(Table table, int rowCount) {
        int rate = requireNonNull(table.migration()).maxRowsPerSecond();
        if (rate > 0) {
            idleMicros = Math.max(idleMicros, host.clock().getMonotonicMicros()) + 1_000_000L * rowCount / rate;
        }
    }

    synchronized CompletableFuture<?> awaitTurn() {
        long nowMicros = host.clock().getMonotonicMicros();
        return idleMicros <= nowMicros
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.runAsync(() -> {}, host.scheduler().withDelay(idleMicros - nowMicros));
    }
}

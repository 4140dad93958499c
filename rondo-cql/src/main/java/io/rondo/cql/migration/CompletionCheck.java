package io.rondo.cql.migration;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.schema.Migration;
import io.rondo.cql.schema.Migration.WriteCount;
import io.rondo.cql.schema.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Keeps a copied table incomplete if its source has taken a write since the start, which the copy may lack. Thread-safe. */
final class CompletionCheck {
    private final SourceReader sources;
    private final TableCopy copy;

    /** Whether the source is unchanged. */
    private @Nullable CompletableFuture<Boolean> verdict;

    CompletionCheck(SourceReader sources, TableCopy copy) {
        this.sources = sources;
        this.copy = copy;
    }

    /** Call it repeatedly once all rows are copied. It asks the source until it has an answer. */
    synchronized boolean pollUnchanged() {
        Table table = copy.getTable();
        Migration migration = requireNonNull(table.migration());
        if (migration.writeCounts().isEmpty()) {
            return true;
        }
        if (verdict == null || verdict.isCompletedExceptionally()) {
            verdict = sources.fetchWriteCounts(table)
                    .thenApply(counts -> counts.stream().noneMatch(count -> showsWrite(count, migration.writeCounts())))
                    .whenComplete((isUnchanged, error) -> {
                        if (error != null) {
                            copy.recordError(error);
                        } else if (!isUnchanged) {
                            copy.recordError(
                                    invalid(
                                            "Cassandra has taken writes to the table since the start, and the copy may lack them. Find them with"
                                                    + " 'rondo migrate compare', and accept the copy with 'rondo migrate start --resume --no-write-check'"));
                        }
                    });
        }
        return verdict.state() == Future.State.SUCCESS && verdict.resultNow();
    }

    /**
     * A node also applies hints, its commit log, and the read repairs that the copy causes. So applied writes count only for conditional writes and
     * counters, which no coordinator counts, and not after a restart.
     */
    private boolean showsWrite(WriteCount count, List<WriteCount> startCounts) {
        boolean hasCounters = copy.getSourceTable().getLayout().hasCounters();
        return startCounts.stream()
                .filter(start -> start.processId() == count.processId())
                .findAny()
                .map(start -> count.coordinatedCount() > start.coordinatedCount()
                        || (count.appliedCount() > start.appliedCount()
                                && (hasCounters || count.paxosCount() > start.paxosCount())))
                .orElse(count.coordinatedCount() > 0);
    }
}

package io.rondo.cql.request;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.StoredValue;
import io.rondo.cql.index.IndexLayout;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.select.EntrySweep;
import io.rondo.cql.where.TokenRange;
import io.rondo.protocol.ring.Ranges;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of the stale entries that no writer has deleted and no query has met, as after a crash or the deletion of a large partition.
 * Each node sweeps random ranges, so the nodes need no common state. Thread-safe.
 */
final class IndexSweeper {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexSweeper.class);
    private static final int PAGE_SIZE = 256;

    private final Environment environment;
    private final BackgroundScans scans;
    private final AtomicBoolean isRunning = new AtomicBoolean();

    /** The ready indexes of {@link #schemaVersion}. */
    private List<IndexLayout> layouts = List.of();

    private long schemaVersion;
    private @Nullable IndexLayout layout;
    private TokenRange tokens = TokenRange.ALL;

    /** Continues the scan of {@link #layout} in {@link #tokens}. Null if the next page starts another. */
    private byte @Nullable [] pagingState;

    IndexSweeper(Environment environment, BackgroundScans scans) {
        this.environment = environment;
        this.scans = scans;
    }

    /** Starts the sweep of one page, unless one is running. Call it periodically. */
    void sweepPage() {
        if (!isRunning.compareAndSet(false, true)) {
            return;
        }
        updateLayouts();
        if (layouts.isEmpty()) {
            isRunning.set(false);
            return;
        }
        if (pagingState == null) {
            Ranges ranges = environment.cluster().getRanges();
            int range = environment.random().nextInt(ranges.dataRangeCount());
            layout = layouts.get(environment.random().nextInt(layouts.size()));
            tokens = new TokenRange(ranges.getFirstToken(range), ranges.getLastToken(range));
        }
        EntrySweep sweep = new EntrySweep(requireNonNull(layout), tokens);
        var _ = scans.scanPage(sweep::scanPage, PAGE_SIZE, pagingState)
                .thenCompose(page -> {
                    pagingState = page.pagingState();
                    return sweep.repairPage(
                            environment.database(), environment.clock(), schemaVersion, environment.getFeatureLevel());
                })
                .whenComplete((_, error) -> {
                    if (error != null) {
                        LOGGER.debug("The sweep of the {} has skipped a range", layout, error);
                        pagingState = null;
                    }
                    isRunning.set(false);
                });
    }

    /** During a restore, an entry can precede its row. */
    private void updateLayouts() {
        if (environment.schema().getVersion() == schemaVersion) {
            return;
        }
        StoredValue.Snapshot<Schema> schema = environment.schema().getSnapshot();
        schemaVersion = schema.version();
        layouts = schema.value()
                .getTables()
                .filter(table -> !table.indexes().isEmpty() && !schema.value().isRestoring())
                .flatMap(table -> IndexLayout.listOf(table).stream())
                .filter(each -> each.getIndex().isReady())
                .toList();
        IndexLayout previous = layout;
        layout = layouts.stream()
                .filter(each -> previous != null && each.getIndex().equals(previous.getIndex()))
                .findAny()
                .orElse(null);
        pagingState = layout == null ? null : pagingState;
    }
}

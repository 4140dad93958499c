package io.rondo.server.archive;

import static java.util.Objects.requireNonNull;

import io.rondo.archive.catalog.ArchiveContents;
import io.rondo.archive.catalog.ArchiveScrubber;
import io.rondo.archive.catalog.Catalog;
import io.rondo.archive.catalog.CatalogLoader;
import io.rondo.archive.catalog.RestoreHolds;
import io.rondo.archive.catalog.Retention;
import io.rondo.protocol.ring.ArchiveConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the archive, requests base copies, deletes what is no longer needed, and scrubs the rest. The live node with the lowest ID does so. Every
 * step rests only on the listing, so it does no harm if two nodes do.
 */
final class Surveyor {
    private static final Logger LOGGER = LoggerFactory.getLogger(Surveyor.class);
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    /** Keeps the survey of a large archive to a small share of one processor. */
    private static final int INTERVAL_IN_DURATIONS = 10;

    /** A listing that has missed a merged segment must still find its inputs. */
    private static final Duration MERGED_INPUT_LIFETIME = Duration.ofSeconds(60);

    private final ArchiveContext context;
    private final ArchiveScrubber scrubber;
    private final AtomicReference<@Nullable Catalog> unscrubbedCatalog = new AtomicReference<>();
    private CatalogLoader loader;
    private Set<String> mergedInputKeys = Set.of();
    private long nextSurveyNanos = System.nanoTime();
    private long nextInputDeletionNanos = System.nanoTime();
    private volatile @Nullable ArchiveContents lastContents;

    Surveyor(ArchiveContext context) {
        this.context = context;
        this.scrubber = new ArchiveScrubber(context.archive(), context.budget()::pauseThreadIfDue);
        this.loader = new CatalogLoader(context.archive());
    }

    /** Null unless this node surveys the archive. */
    @Nullable
    ArchiveContents findLastContents() {
        return lastContents;
    }

    synchronized Catalog loadCatalog() throws IOException {
        return loader.loadCatalogWithReports();
    }

    void surveyIfDue() throws IOException {
        long startNanos = System.nanoTime();
        if (!isLowestLiveNode()) {
            forgetCatalog();
        } else if (startNanos - nextSurveyNanos >= 0) {
            unscrubbedCatalog.set(surveyArchive());
            nextSurveyNanos =
                    startNanos + Math.max(INTERVAL.toNanos(), INTERVAL_IN_DURATIONS * (System.nanoTime() - startNanos));
        }
    }

    /** Takes one step after each survey. It runs on its own thread, because a busy node pauses it. */
    void scrubIfDue() throws IOException, InterruptedException {
        Catalog catalog = unscrubbedCatalog.getAndSet(null);
        if (catalog != null) {
            scrubber.scrubNextObjects(catalog);
        }
    }

    private synchronized void forgetCatalog() {
        loader = new CatalogLoader(context.archive());
        lastContents = null;
    }

    boolean isLowestLiveNode() {
        return requireNonNull(context.membership().getState()).nodes().stream()
                .noneMatch(node -> node.id() < context.nodeId()
                        && context.membership().getHealth(node.id()).isUp());
    }

    private Catalog surveyArchive() throws IOException {
        ArchiveConfig config = context.config();
        long nowMicros = context.getClusterMicros();
        Catalog catalog = loadCatalog();
        ArchiveContents contents = ArchiveContents.fromCatalog(catalog, nowMicros);
        logNewDefects(contents);
        lastContents = contents;
        long minBaseMicros =
                Math.max(config.startMicros(), nowMicros - config.options().baseIntervalMicros());
        new BaseRequests(nowMicros, catalog.findRangesNeedingBase(minBaseMicros, nowMicros)).write(context.archive());
        new RestoreHolds(context.archive())
                .deleteExpiredObjects(catalog, config.options().retentionMicros());
        if (System.nanoTime() - nextInputDeletionNanos >= 0) {
            Set<String> keys = Retention.findMergedSegments(catalog);
            context.archive()
                    .deleteObjects(
                            keys.stream().filter(mergedInputKeys::contains).toList());
            mergedInputKeys = keys;
            nextInputDeletionNanos = System.nanoTime() + MERGED_INPUT_LIFETIME.toNanos();
        }
        return catalog;
    }

    private void logNewDefects(ArchiveContents contents) {
        ArchiveContents previous = lastContents;
        contents.gaps().stream()
                .filter(gap -> previous == null || !previous.gaps().contains(gap))
                .forEach(gap -> LOGGER.error("The archive has a gap from {} to {}", gap.from(), gap.to()));
        contents.problems().stream()
                .filter(problem -> previous == null || !previous.problems().contains(problem))
                .forEach(problem -> LOGGER.error("In the archive, {}", problem));
    }
}

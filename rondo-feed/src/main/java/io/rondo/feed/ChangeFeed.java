package io.rondo.feed;

import static java.util.Objects.requireNonNull;

import io.rondo.archive.catalog.CalendarMap;
import io.rondo.archive.catalog.Catalog;
import io.rondo.archive.catalog.CatalogLoader;
import io.rondo.archive.catalog.LogFollower;
import io.rondo.archive.catalog.LogFork;
import io.rondo.archive.catalog.LogView;
import io.rondo.archive.catalog.RestoreHolds;
import io.rondo.archive.catalog.Window;
import io.rondo.archive.format.Archive;
import io.rondo.archive.format.UnreadableObjectException;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.txn.Timestamp;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads whole transactions in commit order from an archive, without a connection to the cluster. A consumer that stores {@link #getCursor}
 * atomically with its output of each batch processes every change exactly once. Not thread-safe.
 */
public final class ChangeFeed implements AutoCloseable {
    private static final long MIN_SPAN_AFTER_LISTING_MICROS = 2_000_000;
    private static final Duration HOLE_POLL_INTERVAL = Duration.ofMillis(200);

    private final FeedOptions options;
    private final Archive archive;
    private final CatalogLoader loader;
    private final LogFollower follower;
    private final int[] dataRanges;
    private final int[] allRanges;
    private final SchemaLog schemaLog;
    private final int lossEpoch;
    private LogView log;
    private long cursorMicros;
    /** The time that {@link #readBatch} has waited at a hole since the log last grew. */
    private long waitedMicros;

    private long spanMicros = MIN_SPAN_AFTER_LISTING_MICROS;

    private ChangeFeed(
            FeedOptions options, Archive archive, CatalogLoader loader, @Nullable Cursor cursor, @Nullable Instant time)
            throws IOException, InterruptedException {
        this.options = options;
        this.archive = archive;
        // Adjacent ranges share the blocks of a segment.
        int rangeCount = archive.getRanges().dataRangeCount();
        dataRanges = IntStream.range(0, rangeCount)
                .filter(range -> (long) range * options.shardCount() / rangeCount == options.shardNumber() - 1)
                .toArray();
        int metadataRange = archive.getRanges().getMetadataRange();
        allRanges = IntStream.concat(IntStream.of(dataRanges), IntStream.of(metadataRange))
                .toArray();
        this.loader = loader;
        Catalog catalog = loader.loadCatalog();
        if (catalog.listWindows(metadataRange).isEmpty()) {
            throw new IOException(Stream.concat(
                            Stream.of("the archive at " + options.location()
                                    + " has no readable schema; see 'rondo admin archive status'"),
                            catalog.getProblems().stream().limit(1))
                    .collect(Collectors.joining("; ")));
        }
        OptionalLong timeMicros = time == null ? OptionalLong.empty() : OptionalLong.of(catalog.resolvePoint(time));
        follower = new LogFollower(archive, loader);
        follower.listAllSegments();
        // A view from the end of time has no intervals.
        LogView listed = follower.createView(Long.MAX_VALUE);
        if (cursor != null && timeMicros.isPresent()) {
            long storedMicros = cursor.micros();
            long lastMicros = findAbandoningFork(listed, storedMicros, cursor.lossEpoch())
                    .map(fork -> requireNonNull(fork.findGap(storedMicros, listed.getCalendar())
                                    .resumptionMicros())
                            - 1)
                    .orElse(storedMicros);
            cursor = lastMicros < timeMicros.getAsLong() ? null : cursor;
        }
        lossEpoch = cursor != null
                ? cursor.lossEpoch()
                : listed.getForks().stream()
                        .mapToInt(LogFork::getLossEpoch)
                        .max()
                        .orElse(0);
        if (cursor != null
                && !(cursor.clusterId().equals(archive.getClusterId())
                        && cursor.shard().equals(options.formatShard()))) {
            throw new IOException("the cursor is of shard %s of cluster %s, but the feed is shard %s of cluster %s"
                    .formatted(cursor.shard(), cursor.clusterId(), options.formatShard(), archive.getClusterId()));
        }
        long cutoffMicros = new RestoreHolds(archive).readCutoffMicros();
        cursorMicros = cursor != null
                ? cursor.micros()
                : timeMicros.orElse(Math.max(
                        cutoffMicros, catalog.findFirstBasePoint(metadataRange).orElseThrow()));
        checkBranch(listed);
        if (cursor == null && time == null && cutoffMicros == 0) {
            cursorMicros = Math.min(
                    cursorMicros,
                    MetadataSnapshot.read(archive, catalog, findWindow(catalog).firstMicros())
                            .findFeedStartMicros(catalog, follower));
        }
        schemaLog = openSchemaLog(catalog);
        log = loadLog();
        Long metadataResumptionMicros = log.getCoverage(metadataRange).resumptionMicros();
        if (metadataResumptionMicros != null && metadataResumptionMicros <= cursorMicros) {
            throw new IOException(
                    "the archive has no copy of the schema yet that follows its last gap; see 'rondo admin archive status'");
        }
        schemaLog.skipVersions(cursor == null ? 0 : cursor.schemaVersion(), cursorMicros);
    }

    /** Continues after {@code cursor}, or without one, starts at the oldest retained change. */
    public static ChangeFeed open(FeedOptions options, @Nullable Cursor cursor)
            throws IOException, InterruptedException {
        return open(options, cursor, null);
    }

    /** Starts with the first change that a restore to {@code time} lacks. */
    public static ChangeFeed openAt(FeedOptions options, Instant time) throws IOException, InterruptedException {
        return open(options, null, time);
    }

    /** Starts at the later of {@code cursor} and {@code time}. The archive need not have the earlier one. */
    public static ChangeFeed open(FeedOptions options, @Nullable Cursor cursor, @Nullable Instant time)
            throws IOException, InterruptedException {
        Archive archive = Archive.openExisting(options.location(), options.keyFile());
        try {
            CatalogLoader loader = new CatalogLoader(archive);
            while (true) {
                try {
                    return new ChangeFeed(options, archive, loader, cursor, time);
                } catch (UnreadableObjectException e) {
                    if (!loader.excludeObject(e)) {
                        throw e;
                    }
                }
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            archive.close();
            throw e;
        }
    }

    /**
     * The next transactions, or none if the archive has no further one yet. At a hole in the log, it waits up to 20 s for the missing upload. After an
     * exception, the call can be repeated.
     *
     * @throws FeedGapException if the log lacks the changes that follow the cursor
     */
    public List<Transaction> readBatch() throws IOException, InterruptedException {
        List<Transaction> batch = readAvailableBatch();
        while (batch.isEmpty() && log.endsAtHole(selectAwaitedRanges())) {
            Thread.sleep(HOLE_POLL_INTERVAL);
            waitedMicros += TimeUnit.MICROSECONDS.convert(HOLE_POLL_INTERVAL);
            batch = readAvailableBatch();
        }
        return batch;
    }

    private List<Transaction> readAvailableBatch() throws IOException, InterruptedException {
        try {
            List<Transaction> batch = readListedLog();
            if (batch.isEmpty() && follower.listNewSegments()) {
                reloadLog();
                batch = readListedLog();
            }
            if (!batch.isEmpty() || findGap().isEmpty()) {
                return batch;
            }
        } catch (UnreadableObjectException _) {
            // A merge may have replaced the segment.
        }
        List<Transaction> batch = readIntactObjects();
        Optional<LogView.Gap> gap = batch.isEmpty() ? findGap() : Optional.empty();
        if (gap.isPresent()) {
            throw createGapException(gap.get(), log.getCalendar(), log.getProblems());
        }
        return batch;
    }

    /** Lists the whole log again. A damaged object leaves a gap, unless others have its intervals. */
    private List<Transaction> readIntactObjects() throws IOException {
        while (true) {
            try {
                follower.listAllSegments();
                reloadLog();
                return readListedLog();
            } catch (UnreadableObjectException e) {
                if (!loader.excludeObject(e)) {
                    throw e;
                }
            }
        }
    }

    /** The position after the last batch. It also advances while the tables are idle. */
    public Cursor getCursor() {
        return new Cursor(
                archive.getClusterId(),
                options.formatShard(),
                cursorMicros,
                schemaLog.getDeliveredVersion(),
                lossEpoch);
    }

    /** Every change before this time has been delivered. */
    public Instant getCursorTime() {
        return log.getCalendar().toInstant(cursorMicros);
    }

    /** The selected tables that no readable version of the schema has with {@code cdc = true}. */
    public List<String> listTablesWithoutFeed() {
        return schemaLog.listTablesWithoutFeed();
    }

    @Override
    public void close() {
        archive.close();
    }

    /** The first period in which the metadata range is restorable that does not end before the cursor, or else the last one. */
    private Window findWindow(Catalog catalog) {
        List<Window> windows = catalog.listWindows(archive.getRanges().getMetadataRange());
        return windows.stream()
                .filter(window -> window.lastMicros() >= cursorMicros)
                .findFirst()
                .orElse(windows.getLast());
    }

    /**
     * Starts as early as it can, because a write can follow the drop of its table. Retention deletes a base copy before its log, so if the listing of
     * the log lacks a deleted part, this read fails, and {@link #open} starts again.
     */
    private SchemaLog openSchemaLog(Catalog catalog) throws IOException, InterruptedException {
        long pointMicros = findWindow(catalog).firstMicros();
        MetadataSnapshot snapshot = MetadataSnapshot.read(archive, catalog, pointMicros);
        Optional<MetadataSnapshot> start =
                pointMicros > cursorMicros ? snapshot.tryRewind(follower, cursorMicros) : Optional.of(snapshot);
        if (start.isEmpty()) {
            throw createGapException(
                    new LogView.Gap(snapshot.range(), pointMicros), catalog.getCalendar(), catalog.getProblems());
        }
        SchemaLog opened = new SchemaLog(start.get(), options.tables());
        opened.readLog(follower.createView(opened.getEndMicros()));
        return opened;
    }

    private void reloadLog() throws IOException {
        LogView previous = log;
        log = loadLog();
        if (log.getLogEndMicros() > previous.getLogEndMicros()
                || log.findEndMicros(allRanges) > previous.findEndMicros(allRanges)) {
            waitedMicros = 0;
        }
    }

    private LogView loadLog() throws IOException {
        spanMicros = Math.max(spanMicros, MIN_SPAN_AFTER_LISTING_MICROS);
        LogView listed = follower.createView(Math.min(cursorMicros, schemaLog.getEndMicros()));
        checkBranch(listed);
        schemaLog.readLog(listed);
        schemaLog.skipVersions(0, cursorMicros);
        return listed;
    }

    private Optional<LogFork> findAbandoningFork(LogView listed, long micros, int readEpoch) {
        return listed.getForks().stream()
                .filter(fork -> fork.isAbandoned(micros, readEpoch)
                        && IntStream.of(allRanges).anyMatch(fork::hasRange))
                .findFirst();
    }

    /** Fails if the cluster has gone back behind the cursor, because the changes up to the cursor's cluster time would be skipped. */
    private void checkBranch(LogView listed) throws FeedGapException {
        Optional<LogFork> fork = findAbandoningFork(listed, cursorMicros, lossEpoch);
        if (fork.isPresent()) {
            throw FeedGapException.create(
                    fork.get().findGap(cursorMicros, listed.getCalendar()),
                    fork.get().getCommonEndMicros(),
                    listed.getCalendar(),
                    List.of("'recover-range' has discarded changes of that period which precede the cursor"));
        }
    }

    /** The log before the cutoff of retention is of no use, even where parts of it remain. */
    private FeedGapException createGapException(LogView.Gap gap, CalendarMap calendar, List<String> problems)
            throws IOException {
        long cutoffMicros = new RestoreHolds(archive).readCutoffMicros();
        return cursorMicros < cutoffMicros
                ? FeedGapException.create(
                        new LogView.Gap(gap.range(), cutoffMicros),
                        cursorMicros,
                        calendar,
                        List.of("they have left the archive's retention period"))
                : FeedGapException.create(gap, cursorMicros, calendar, problems);
    }

    private Optional<LogView.Gap> findGap() {
        return log.findGap(selectAwaitedRanges(), waitedMicros);
    }

    /** A cursor below the end of the log waits for a version of the schema that follows the end of the metadata's log. */
    private int[] selectAwaitedRanges() {
        return cursorMicros < log.findEndMicros(allRanges)
                ? new int[] {archive.getRanges().getMetadataRange()}
                : allRanges;
    }

    private List<Transaction> readListedLog() throws IOException {
        long endMicros = log.findEndMicros(allRanges);
        List<Transaction> batch = new ArrayList<>();
        while (batch.isEmpty() && cursorMicros < endMicros) {
            ChangeWindow window = new ChangeWindow(
                    cursorMicros, Math.min(endMicros, cursorMicros + spanMicros), options.batchBytes(), schemaLog);
            log.readEntries(dataRanges, cursorMicros, window);
            List<ChangeWindow.Item> items = window.sortItems();
            if (window.getEndMicros() == cursorMicros) {
                break;
            }
            int startIndex = 0;
            for (int index = 1; index <= items.size(); index++) {
                if (index == items.size() || !items.get(startIndex).hasSameRequest(items.get(index))) {
                    addTransaction(items.subList(startIndex, index), batch);
                    startIndex = index;
                }
            }
            cursorMicros = window.getEndMicros();
            spanMicros = window.estimateNextSpanMicros();
            schemaLog.deliverVersions(cursorMicros, null, log.getCalendar(), batch);
        }
        return batch;
    }

    private void addTransaction(List<ChangeWindow.Item> items, List<Transaction> batch) {
        ChangeWindow.Item first = items.getFirst();
        Instant commitTime = log.getCalendar().toInstant(first.getClusterMicros());
        List<ChangeEvent> events = new ArrayList<>(items.size());
        for (ChangeWindow.Item item : items) {
            schemaLog.deliverVersions(first.getClusterMicros(), item.change(), log.getCalendar(), batch);
        }
        for (ChangeWindow.Item item : items) {
            RowDecoder decoder = schemaLog.findDecoder(item.change());
            if (decoder != null) {
                events.add(decoder.decodeEvent(item, commitTime, schemaLog.getClockGaps()));
            }
        }
        if (!events.isEmpty()) {
            Timestamp timestamp = first.timestamp();
            byte[] requestId = first.change().requestId();
            batch.add(new Transaction(
                    timestamp.micros() + "-" + Long.toHexString(timestamp.origin()) + "-"
                            + Long.toHexString(timestamp.sequence()) + "-" + first.commandIndex(),
                    requestId == null
                            ? null
                            : new UUID(
                                    ByteReader.getFixed(requestId, 0, Long.BYTES),
                                    ByteReader.getFixed(requestId, Long.BYTES, Long.BYTES)),
                    commitTime,
                    first.change().requestChangeCount(),
                    events));
        }
    }
}

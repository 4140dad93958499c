package io.rondo.server.admin;

import static io.rondo.server.backup.BlockingCalls.awaitResult;

import io.rondo.cql.bytes.Digest;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.server.disk.RowExportFiles;
import io.rondo.server.routing.EngineGroup;
import io.rondo.storage.Storage;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Finds the rows of a copy that {@code recover-range} will erase and that the survivor lacks, one page in each call. The methods
 * block, and change no row. Thread-safe.
 */
public final class CopyComparison {
    private static final int PAGE_BYTES = 4 << 20;
    private static final int PAGE_ROW_COUNT = 2000;

    /** The keys from {@code startKey} inclusive to {@code endKey} exclusive, within one data range. */
    public record Interval(byte[] startKey, byte[] endKey) {}

    /** The digests of all rows that a node has in {@code interval}. */
    public record Digests(Interval interval, Set<Long> values) {}

    /** The number of rows that a call has exported, and the key up to which it has compared. */
    public record Progress(int exportedCount, byte[] endKey) {}

    private final EngineGroup engines;
    private final Storage storage;
    private final Ranges ranges;
    private final RowExportFiles exportFiles;

    public CopyComparison(EngineGroup engines, Storage storage, Ranges ranges, RowExportFiles exportFiles) {
        this.engines = engines;
        this.storage = storage;
        this.ranges = ranges;
        this.exportFiles = exportFiles;
    }

    /** Runs on the survivor. The result covers a prefix of {@code interval}. */
    Digests readDigests(Interval interval) throws IOException {
        Page page = readPage(interval);
        return new Digests(
                new Interval(interval.startKey, page.getEndKey(interval.endKey)),
                page.rows().stream().map(CopyComparison::computeDigest).collect(Collectors.toSet()));
    }

    /** Runs on the holder of the other copy. */
    Progress exportDifferences(Digests survivor) throws IOException {
        Page page = readPage(survivor.interval);
        List<Row> rows = page.rows().stream()
                .filter(row -> !survivor.values.contains(computeDigest(row)))
                .toList();
        return new Progress(
                exportFiles.writeFile(getRange(survivor.interval), rows), page.getEndKey(survivor.interval.endKey));
    }

    private Page readPage(Interval interval) throws IOException {
        int range = getRange(interval);
        Span span = new Span(interval.startKey, interval.endKey, false, PAGE_ROW_COUNT, Span.UNLIMITED);
        int loopIndex = engines.getLoopIndex(ranges.getFirstToken(range));
        CompletableFuture<Page> page = new CompletableFuture<>();
        engines.runOnLoop(
                loopIndex, _ -> storage.getRowStore(loopIndex).readIgnoringDamage(span, PAGE_BYTES, page::complete));
        return awaitResult(page);
    }

    private int getRange(Interval interval) {
        if (Math.min(interval.startKey.length, interval.endKey.length) >= Keys.TOKEN_LENGTH) {
            int range = ranges.getRange(Keys.getToken(interval.startKey));
            if (range != ranges.getMetadataRange()
                    && Keys.ORDER.compare(interval.startKey, interval.endKey) < 0
                    && Keys.ORDER.compare(interval.endKey, ranges.getEndKey(range)) <= 0) {
                return range;
            }
        }
        throw new IllegalArgumentException("startKey must precede endKey, within one data range");
    }

    private static long computeDigest(Row row) {
        return new Digest().addBytes(row.key()).addBytes(row.value()).toLong();
    }
}

package io.rondo.storage.rows;

import io.rondo.protocol.api.DiskPressure;
import io.rondo.protocol.row.RowFilter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Rewrites the table files that hold much garbage. Every compaction removes garbage, but new writes alone reach an old file late or
 * never. See journal/local-expiry.md. One thread at a time may call {@link #runStep}.
 */
public final class GarbageCompaction {
    /** A rewrite then writes at most three bytes for each one that it frees. */
    private static final double MIN_GARBAGE_RATIO = 0.25;

    private static final double MIN_GARBAGE_RATIO_UNDER_PRESSURE = 0.05;

    private record Estimate(long removableBytes, long backlogBytes) {
        static final Estimate NONE = new Estimate(0, 0);
    }

    private final GuardedDatabase database;
    private final FullCompaction fullCompaction;
    private final RandomGenerator random = new SplittableRandom();
    private final CompactionFilters filters;
    private final Map<String, Estimate> estimatesByName = new ConcurrentHashMap<>();
    private volatile Supplier<RowFilter> backlogFilters = () -> RowFilter.NONE;

    /** The files that the current pass has yet to sample. */
    private final Queue<LiveFileMetaData> remainingFiles = new ArrayDeque<>();

    GarbageCompaction(RowDatabase rowDatabase) {
        database = rowDatabase.getGuardedDatabase();
        fullCompaction = rowDatabase.getFullCompaction();
        filters = database.getOptions().getFilters();
    }

    /**
     * Both filters must be thread-safe.
     *
     * @param removalFilter removes only rows whose presence no reader can observe
     * @param newBacklogFilters supplies a filter that also finds the garbage that may not be removed yet
     */
    public void setFilters(RowFilter removalFilter, Supplier<RowFilter> newBacklogFilters) {
        filters.setFilter(removalFilter);
        backlogFilters = newBacklogFilters;
    }

    /** The sum of the last estimates of all files. Any thread may call. */
    public long getBacklogBytes() {
        return estimatesByName.values().stream()
                .mapToLong(Estimate::backlogBytes)
                .sum();
    }

    /** Samples the next file, and returns whether it was rewritten. Blocks for as long as that takes. */
    public boolean runStep(DiskPressure pressure) throws IOException {
        if (remainingFiles.isEmpty()) {
            remainingFiles.addAll(database.execute(RocksDB::getLiveFilesMetaData));
            estimatesByName
                    .keySet()
                    .retainAll(remainingFiles.stream()
                            .map(LiveFileMetaData::fileName)
                            .collect(Collectors.toSet()));
            filters.setEnabled(estimatesByName.values().stream().anyMatch(estimate -> estimate.removableBytes() > 0));
        }
        for (LiveFileMetaData file = remainingFiles.poll(); file != null; file = remainingFiles.poll()) {
            double[] ratios = database.getTables()
                    .estimateGarbageRatios(
                            file,
                            List.of(filters.getFilter(), CompactionFilters.excludeMetadata(backlogFilters.get())),
                            random.nextDouble());
            if (ratios != null) {
                estimatesByName.put(file.fileName(), new Estimate((long) (ratios[0] * file.size()), (long)
                        (ratios[1] * file.size())));
                if (ratios[0] > 0) {
                    filters.setEnabled(true);
                }
                double minRatio = pressure == DiskPressure.NONE ? MIN_GARBAGE_RATIO : MIN_GARBAGE_RATIO_UNDER_PRESSURE;
                return ratios[0] >= minRatio && tryRewrite(file, minRatio);
            }
            estimatesByName.remove(file.fileName());
        }
        return false;
    }

    /** A file stays in its level, except that level 0 can only be merged whole with the next one. */
    private boolean tryRewrite(LiveFileMetaData file, double minRatio) throws IOException {
        if (file.level() > 0) {
            return tryCompact(List.of(file), file.level());
        }
        int baseLevel = database.execute(rocksDb -> (int) rocksDb.getLongProperty("rocksdb.base-level"));
        List<LiveFileMetaData> inputs = database.execute(RocksDB::getLiveFilesMetaData).stream()
                .filter(input -> input.level() <= baseLevel)
                .toList();
        long garbageBytes = inputs.stream()
                .mapToLong(input -> estimatesByName
                        .getOrDefault(input.fileName(), Estimate.NONE)
                        .removableBytes())
                .sum();
        long inputBytes = inputs.stream().mapToLong(LiveFileMetaData::size).sum();
        return garbageBytes > minRatio * inputBytes && tryCompact(inputs, baseLevel);
    }

    private boolean tryCompact(List<LiveFileMetaData> inputs, int outputLevel) throws IOException {
        List<String> names = inputs.stream().map(LiveFileMetaData::fileName).toList();
        boolean isCompacted = !fullCompaction.isSuspended()
                && database.execute(rocksDb -> {
                    try (CompactionOptions options = new CompactionOptions()) {
                        // This value selects the compression of the level.
                        options.setCompression(CompressionType.DISABLE_COMPRESSION_OPTION)
                                .setOutputFileSizeLimit(Math.max(
                                        database.getOptions().getOptions().targetFileSizeBase(),
                                        inputs.getLast().level() > 0
                                                ? inputs.getLast().size()
                                                : 0));
                        rocksDb.compactFiles(options, names, outputLevel, -1, null);
                        database.getTables().refresh(rocksDb);
                        return true;
                    } catch (RocksDBException e) {
                        // Another compaction has taken or replaced an input, or compactions were aborted.
                        if (Stream.of(Status.Code.Aborted, Status.Code.InvalidArgument, Status.Code.Incomplete)
                                .anyMatch(code -> GuardedDatabase.hasCode(e, code))) {
                            return false;
                        }
                        throw e;
                    }
                });
        if (isCompacted) {
            names.forEach(estimatesByName::remove);
        }
        return isCompacted;
    }
}

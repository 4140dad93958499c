package io.rondo.storage.rows;

import io.rondo.protocol.row.KeyIntervals;
import io.rondo.storage.DurableFiles;
import io.rondo.storage.table.BlockBounds;
import io.rondo.storage.table.BlockFilter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The durable Bloom filters of erased blocks. A block of a flush spans far more keys than it holds, and the other files have those
 * intact. A filter exists only while its block is the sole cause of damage within its bounds. Losing one is safe. Thread-safe.
 */
final class DamageFilters {
    private static final String FILE_SUFFIX = ".filter";
    private static final int MAX_FILTER_COUNT = 256;
    private static final long MAX_HEAP_BYTES = 32 << 20;

    private final Path directory;
    private final Map<Path, BlockFilter> filtersByPath = new ConcurrentHashMap<>();

    DamageFilters(Path directory) {
        this.directory = directory;
    }

    void loadFiles() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
            for (Path file : files) {
                BlockFilter filter = BlockFilter.decode(Files.readAllBytes(file));
                if (filter == null) {
                    deleteFile(file);
                } else {
                    filtersByPath.put(file, filter);
                }
            }
        }
    }

    /** Never blocks. */
    boolean excludesKey(byte[] key) {
        return filtersByPath.values().stream().anyMatch(filter -> filter.excludesKey(key));
    }

    /** The keys within the bounds of any filter. Never blocks. */
    KeyIntervals getBounds() {
        KeyIntervals bounds = KeyIntervals.EMPTY;
        for (BlockFilter filter : filtersByPath.values()) {
            bounds = bounds.union(filter.getBounds().start(), filter.getBounds().end());
        }
        return bounds;
    }

    /** No other damage may intersect {@code block}. */
    void addFilter(DamagedBlock block) throws IOException {
        if (filtersByPath.size() >= MAX_FILTER_COUNT
                || filtersByPath.values().stream()
                                .mapToLong(BlockFilter::getSizeBytes)
                                .sum()
                        >= MAX_HEAP_BYTES) {
            return;
        }
        BlockFilter filter = BlockFilter.copyFrom(block.file(), new BlockBounds(block.start(), block.end()));
        if (filter != null) {
            Path file = directory.resolve(UUID.randomUUID() + FILE_SUFFIX);
            DurableFiles.write(file, filter.encode());
            filtersByPath.put(file, filter);
        }
    }

    /** Must precede both the record of {@code newDamage} and the removal of its rows. */
    void removeIntersecting(KeyIntervals newDamage) throws IOException {
        removeFilters(bounds -> newDamage.intersects(bounds.start(), bounds.end()));
    }

    void removeRepaired(KeyIntervals remainingDamage) throws IOException {
        removeFilters(bounds -> !remainingDamage.intersects(bounds.start(), bounds.end()));
    }

    private void removeFilters(Predicate<BlockBounds> condition) throws IOException {
        for (Map.Entry<Path, BlockFilter> entry : Map.copyOf(filtersByPath).entrySet()) {
            if (condition.test(entry.getValue().getBounds())) {
                deleteFile(entry.getKey());
                filtersByPath.remove(entry.getKey());
            }
        }
    }

    private void deleteFile(Path file) throws IOException {
        Files.deleteIfExists(file);
        DurableFiles.sync(directory);
    }
}

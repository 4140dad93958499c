package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.TablePropertiesCollectorFactory;

/** The configuration of RocksDB. journal/row-store.md has the measurements behind it. */
final class DatabaseOptions implements AutoCloseable {
    private static final int BLOOM_BITS_PER_KEY = 10;
    private static final int MAX_MEMTABLES = 4;
    /** The next level is as large as these files together, so that merging them rewrites little. */
    private static final int LEVEL0_FILES = 8;

    private static final int MAX_MEMTABLE_RANGE_DELETIONS = 256;
    private static final int DELETION_WINDOW_KEYS = 8192;
    private static final int MAX_DELETIONS_IN_WINDOW = 4096;

    private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
    private final Options options = new Options();

    DatabaseOptions(RowStoreOptions storeOptions, boolean isNew) {
        options.setCreateIfMissing(isNew)
                .setAvoidUnnecessaryBlockingIO(true)
                .setAvoidFlushDuringShutdown(true)
                .setAllowFAllocate(false)
                .setBytesPerSync(1 << 20)
                .setMaxBackgroundJobs(Math.max(2, storeOptions.loopCount()))
                .setInfoLogLevel(InfoLogLevel.INFO_LEVEL)
                .setMaxLogFileSize(1 << 20)
                .setKeepLogFileNum(4)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setAllowConcurrentMemtableWrite(false)
                .setWriteBufferSize(storeOptions.memtableBytes())
                // Blocks of 8 MiB or more get huge pages from the allocator, as the launcher configures it.
                .setArenaBlockSize(storeOptions.memtableBytes() / 8)
                .setMaxWriteBufferNumber(MAX_MEMTABLES)
                .setLevel0FileNumCompactionTrigger(LEVEL0_FILES)
                .setMaxBytesForLevelBase(LEVEL0_FILES * storeOptions.memtableBytes())
                .useFixedLengthPrefixExtractor(Keys.TOKEN_LENGTH)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setMemtableMaxRangeDeletions(MAX_MEMTABLE_RANGE_DELETIONS)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
                // The row cache and the page cache hold the data; indexes and filters stay in memory.
                .setTableFormatConfig(
                        new BlockBasedTableConfig().setNoBlockCache(true).setFilterPolicy(filter));
        options.setTablePropertiesCollectorFactory(
                List.of(TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                        DELETION_WINDOW_KEYS, MAX_DELETIONS_IN_WINDOW, 0)));
    }

    Options getOptions() {
        return options;
    }

    @Override
    public void close() {
        options.close();
        filter.close();
    }
}

package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import java.util.List;
import java.util.Properties;
import java.util.function.Consumer;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.Status;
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
    private final Options options = createBaseOptions();
    private final AbstractEventListener listener;

    /** {@code errorListener} runs on RocksDB's threads, and must not block. */
    DatabaseOptions(RowStoreOptions storeOptions, Consumer<Status> errorListener) {
        listener = new AbstractEventListener(AbstractEventListener.EnabledEventCallback.ON_BACKGROUND_ERROR) {
            @Override
            public void onBackgroundError(BackgroundErrorReason reason, Status status) {
                errorListener.accept(status);
            }
        };
        options.setCreateIfMissing(true)
                // Checksums are still verified, but a damaged file neither prevents opening nor stops all writes.
                .setParanoidChecks(false)
                .setListeners(List.of(listener))
                // A write that waited for a compaction would block the removal of the damage that fails it.
                .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
                .setHardPendingCompactionBytesLimit(0)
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

    /** A file with an erased block has fewer records than it states. That option has no setter. */
    private static Options createBaseOptions() {
        Properties properties = new Properties();
        properties.setProperty("compaction_verify_record_count", "false");
        try (DBOptions databaseOptions = DBOptions.getDBOptionsFromProps(properties);
                ColumnFamilyOptions familyOptions = new ColumnFamilyOptions()) {
            return new Options(databaseOptions, familyOptions);
        }
    }

    Options getOptions() {
        return options;
    }

    @Override
    public void close() {
        options.close();
        listener.close();
        filter.close();
    }
}

import java.lang.management.ManagementFactory;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.PerfLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteOptions;

/**
 * A prototype of both key layouts on RocksDB alone: token first, with a list of the tokens of each sparse table, and table first.
 * It counts the 4 KiB blocks that each operation reads from a fully compacted store without a block cache.
 *
 * <p>Usage: {@code java -cp ROCKSDB_JAR TableLayouts.java EMPTY_DIRECTORY}
 */
static final int PLAYER_COUNT = 200_000;

/** A table has {@code rowCount} rows for one player in {@code playerInterval}. */
record Table(int id, int rowCount, int playerInterval) {}

static final List<Table> TABLES = List.of(
        new Table(1, 1, 1), new Table(2, 20, 1), new Table(3, 1, 1), new Table(4, 1, 100), new Table(5, 1, 10_000));

final long[] tokens =
        new SplittableRandom(1).longs(PLAYER_COUNT, 0, Long.MAX_VALUE).sorted().toArray();
boolean isTableFirst;
RocksDB database;

void main(String[] arguments) throws RocksDBException {
    for (boolean layout : new boolean[] {false, true}) {
        isTableFirst = layout;
        Options options = new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
        database = RocksDB.open(options, arguments[0] + "/" + isTableFirst);
        writeRows();
        measure("all rows of a player", 20_000, index -> readPlayer(tokens[index * 7919 % PLAYER_COUNT]));
        measure("one row", 20_000, index -> readPartition(tokens[index * 7919 % PLAYER_COUNT], 1));
        TABLES.forEach(table -> measure("scan of " + table, 3, _ -> scanTable(table)));
        database.close();
    }
}

void writeRows() throws RocksDBException {
    WriteOptions options = new WriteOptions().setDisableWAL(true);
    for (int player = 0; player < PLAYER_COUNT; player++) {
        for (Table table : TABLES) {
            for (int row = 0; row < table.rowCount() && player % table.playerInterval() == 0; row++) {
                database.put(options, createKey(tokens[player], table.id(), row), new byte[200]);
            }
        }
    }
    database.compactRange();
}

/** Bloom filters would exclude the sparse tables. */
int readPlayer(long token) {
    return isTableFirst
            ? readPartition(token, 1) + readPartition(token, 2) + readPartition(token, 3)
            : countRows(createKey(token, 0, 0), createKey(token + 1, 0, 0));
}

int readPartition(long token, int tableId) {
    return countRows(createKey(token, tableId, 0), createKey(token, tableId, Byte.MAX_VALUE));
}

int scanTable(Table table) {
    if (isTableFirst || table.playerInterval() == 1) {
        return countRows(createKey(0, table.id(), 0), createKey(Long.MAX_VALUE, table.id(), 0));
    }
    return IntStream.range(0, PLAYER_COUNT / table.playerInterval())
            .map(index -> readPartition(tokens[index * table.playerInterval()], table.id()))
            .sum();
}

int countRows(byte[] start, byte[] end) {
    try (Slice bound = new Slice(end);
            ReadOptions options = new ReadOptions().setIterateUpperBound(bound);
            RocksIterator iterator = database.newIterator(options)) {
        int rowCount = 0;
        for (iterator.seek(start); iterator.isValid(); iterator.next()) {
            rowCount += Integer.signum(iterator.key().length + iterator.value().length);
        }
        return rowCount;
    }
}

byte[] createKey(long token, int tableId, int row) {
    ByteBuffer key = ByteBuffer.allocate(10);
    return (isTableFirst ? key.put((byte) tableId).putLong(token) : key.putLong(token).put((byte) tableId))
            .put((byte) row)
            .array();
}

void measure(String name, int count, IntUnaryOperator operation) {
    database.setPerfLevel(PerfLevel.ENABLE_COUNT);
    database.getPerfContext().reset();
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long rowCount = IntStream.range(0, count).map(operation).asLongStream().sum();
    System.out.printf(
            "%s first, %s: %d rows, %.1f blocks, %.0f us of CPU%n",
            isTableFirst ? "table" : "token",
            name,
            rowCount / count,
            (double) database.getPerfContext().getBlockReadCount() / count,
            (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e3 / count);
}

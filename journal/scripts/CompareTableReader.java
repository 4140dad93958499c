import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.storage.table.TableCatalog;
import io.rondo.storage.table.TableLookup;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;

// Reads every key of stopped nodes with RocksDB and with the direct reader, which throws where it would fall back.
// Usage: java -cp RONDO_JARS CompareTableReader.java ROWS_DIRECTORY...
void main(String[] directories) throws Exception {
    for (String directory : directories) {
        try (RocksDB database = RocksDB.openReadOnly(directory);
                TableCatalog tables = new TableCatalog(Runnable::run, Long.MAX_VALUE);
                RocksIterator iterator = database.newIterator()) {
            tables.refresh(database);
            int keyCount = 0;
            int mismatchCount = 0;
            for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                if (iterator.key().length >= Keys.TOKEN_LENGTH) {
                    try (TableLookup lookup = tables.startLookup(Span.ofKey(iterator.key()), 16 << 10)) {
                        lookup.finishBlocking();
                        List<Row> rows = lookup.getRows();
                        keyCount++;
                        mismatchCount += rows.size() == 1 && Arrays.equals(rows.getFirst().value(), iterator.value()) ? 0 : 1;
                    }
                }
            }
            IO.println(directory + ": " + keyCount + " keys, " + mismatchCount + " mismatches");
        }
    }
}

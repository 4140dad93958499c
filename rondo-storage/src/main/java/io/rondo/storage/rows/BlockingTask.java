package io.rondo.storage.rows;

import java.io.IOException;
import org.rocksdb.RocksDBException;

/** Work on files, which no event loop may do. */
@FunctionalInterface
interface BlockingTask {
    void run() throws IOException, RocksDBException;
}

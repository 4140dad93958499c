package io.rondo.storage.rows;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** An iterator over one interval, with the native objects that must outlive it. */
final class DatabaseCursor implements AutoCloseable {
    private final byte[] start;

    private final Slice lowerBound;
    private final Slice upperBound;
    private final ReadOptions cursorOptions;
    private final RocksIterator iterator;

    /** A {@code maxSkippedKeys} of 0 means no limit. */
    DatabaseCursor(RocksDB database, byte[] start, byte[] end, int maxSkippedKeys) {
        this.start = start;

        lowerBound = new Slice(start);
        upperBound = new Slice(end);
        // With total order, RocksDB loads no filter into its small cache.
        cursorOptions = new ReadOptions()
                .setIterateLowerBound(lowerBound)
                .setIterateUpperBound(upperBound)
                .setTotalOrderSeek(true)
                .setMaxSkippableInternalKeys(maxSkippedKeys);
        iterator = database.newIterator(cursorOptions);
    }

    /** {@code span} lies in the interval. */
    Page readPage(Span span) throws RocksDBException {
        PageBuilder page = new PageBuilder(span);
        byte[] end = SpanRead.getEnd(span);
        if (span.isReversed()) {
            iterator.seekForPrev(end);
            if (iterator.isValid() && Arrays.equals(iterator.key(), end)) {
                iterator.prev();
            }
        } else {
            iterator.seek(span.start());
        }
        while (iterator.isValid()) {
            byte[] key = iterator.key();
            if (span.isReversed() ? Keys.ORDER.compare(key, span.start()) < 0 : Keys.ORDER.compare(key, end) >= 0) {
                break;
            }
            page.add(new Row(key, iterator.value()));
            if (page.isFull()) {
                break;
            } else if (span.isReversed()) {
                iterator.prev();
            } else {
                iterator.next();
            }
        }
        iterator.status();
        return page.build();
    }

    @Nullable
    List<byte[]> listKeys(int maxKeys) throws RocksDBException {
        List<byte[]> keys = new ArrayList<>();
        for (iterator.seek(start); iterator.isValid(); iterator.next()) {
            if (keys.size() == maxKeys) {
                return null;
            }
            keys.add(iterator.key());
        }
        iterator.status();
        return keys;
    }

    @Override
    public void close() {
        iterator.close();
        cursorOptions.close();
        upperBound.close();
        lowerBound.close();
    }
}

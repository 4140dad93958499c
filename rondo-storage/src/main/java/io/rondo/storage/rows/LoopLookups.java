package io.rondo.storage.rows;

import io.rondo.protocol.host.Cancellation;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.storage.table.DirectReader;
import io.rondo.storage.table.TableCatalog;
import io.rondo.storage.table.TableLookup;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reads of table files that an event loop makes by itself: those of small spans within one token. Nothing here blocks. */
final class LoopLookups {
    /** A span with at most this limit probably ends within the first blocks of a large token. */
    private static final int MAX_SMALL_ROW_LIMIT = 32;

    private final TableCatalog tables;
    private final DirectReader reader;

    LoopLookups(TableCatalog tables, DirectReader reader) {
        this.tables = tables;
        this.reader = reader;
    }

    /** Passes the page of {@code span} to {@code callback}, possibly at once, or null if a thread must read it. */
    void readPage(Span span, Cancellation cancellation, Consumer<@Nullable Page> callback) {
        TableLookup lookup = tryStartLookup(span);
        if (lookup == null) {
            callback.accept(null);
            return;
        }
        reader.finishLookup(lookup, cancellation, isFinished -> {
            Page page = isFinished ? tryBuildPage(span, lookup) : null;
            lookup.close();
            callback.accept(page);
        });
    }

    private @Nullable TableLookup tryStartLookup(Span span) {
        if (!reader.isAvailable() || span.getFirstToken() != span.getLastToken()) {
            return null;
        }
        try {
            TableLookup lookup = tables.startLookup(span, DirectReader.TARGET_READ_BYTES);
            if (lookup.getRemainder() == null
                    || span.rowLimit() <= MAX_SMALL_ROW_LIMIT
                    || span.byteLimit() <= DirectReader.TARGET_READ_BYTES) {
                return lookup;
            }
            lookup.close();
            return null;
        } catch (IOException _) {
            return null;
        }
    }

    private static @Nullable Page tryBuildPage(Span span, TableLookup lookup) {
        try {
            PageBuilder page = new PageBuilder(span);
            page.addUntilFull(lookup.getRows());
            return page.isFull() || lookup.getRemainder() == null ? page.build() : null;
        } catch (IOException _) {
            return null;
        }
    }
}

package io.rondo.protocol.state;

import io.rondo.protocol.host.RowStore;

/**
 * Loads the state of a batch of tokens into the processor's cache. Loads in one short loop overlap, while each handler would wait
 * for its own. It changes nothing. See journal/flat-engine.md.
 */
public final class CachePrefetcher {
    private static final int BATCH_SIZE = 64;

    private final Tables tables;
    private final RowStore rowStore;
    private final long[] tokens = new long[BATCH_SIZE];
    private final long[] rowTokens = new long[BATCH_SIZE];
    private int tokenCount;
    private int rowTokenCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long loadedSum;

    CachePrefetcher(Tables tables, RowStore rowStore) {
        this.tables = tables;
        this.rowStore = rowStore;
    }

    public void addToken(long token, boolean needsRows) {
        tokens[tokenCount++] = token;
        if (needsRows) {
            rowTokens[rowTokenCount++] = token;
        }
        if (tokenCount == BATCH_SIZE) {
            loadBatch();
        }
    }

    /** Loads the tokens that were added since the last call. */
    public void loadBatch() {
        if (tokenCount > 0) {
            loadTokens();
        }
    }

    private void loadTokens() {
        long sum = 0;
        for (int index = 0; index < tokenCount; index++) {
            RangeState range = tables.rangesByIndex[tables.ranges.getRange(tokens[index])];
            sum += tables.frontiers.loadSlot(tokens[index]) + (range == null ? 0 : range.loadFields());
        }
        for (int index = 0; index < rowTokenCount; index++) {
            RangeState range = tables.rangesByIndex[tables.ranges.getRange(rowTokens[index])];
            sum += range == null ? 0 : range.applied.loadEnd();
        }
        loadedSum = sum;
        rowStore.prefetch(rowTokens, rowTokenCount);
        tokenCount = 0;
        rowTokenCount = 0;
    }
}

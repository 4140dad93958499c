package io.rondo.protocol.state;

import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.ring.Ring;

/**
 * Loads the state of a batch of tokens into the processor's cache. Loads in one short loop overlap, while each handler would wait
 * for its own. It changes nothing. See journal/flat-engine.md.
 */
public final class CachePrefetcher {
    private static final int BATCH_SIZE = 64;

    private final ReplicaIndexes indexes;
    private final Ring ring;
    private final RowStore rowStore;

    private final long[] tokens = new long[BATCH_SIZE];
    private final long[] writtenTokens = new long[BATCH_SIZE];
    private final long[] rowTokens = new long[BATCH_SIZE];
    private int rowTokenCount;
    private int tokenCount;
    private int writtenTokenCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long loadedSum;

    CachePrefetcher(ReplicaIndexes indexes, Ring ring, RowStore rowStore) {
        this.ring = ring;
        this.indexes = indexes;
        this.rowStore = rowStore;
    }

    /** As {@link #addToken}, for a token whose rows are read or written next. */
    public void addTokenWithRows(long token, boolean isWritten) {
        rowTokens[rowTokenCount++] = token;
        addToken(token, isWritten);
    }

    public void addToken(long token, boolean isWritten) {
        tokens[tokenCount++] = token;
        if (isWritten) {
            writtenTokens[writtenTokenCount++] = token;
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
            int rangeIndex = indexes.ranges.getRange(tokens[index]);
            RangeState range = indexes.rangesByIndex[rangeIndex];
            sum += indexes.tokens.loadSlot(tokens[index]) + ring.loadEntries(rangeIndex);
            sum += range == null ? 0 : range.loadFields();
        }
        for (int index = 0; index < writtenTokenCount; index++) {
            RangeState range = indexes.rangesByIndex[indexes.ranges.getRange(writtenTokens[index])];
            sum += range == null ? 0 : range.applied.loadEnd();
        }
        loadedSum = sum;
        // A single token has no loads to overlap with.
        if (rowTokenCount > 1) {
            rowStore.prefetchTokens(rowTokens, rowTokenCount);
        }

        rowTokenCount = 0;
        tokenCount = 0;
        writtenTokenCount = 0;
    }
}

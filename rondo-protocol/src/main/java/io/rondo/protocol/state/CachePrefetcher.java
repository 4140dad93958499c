package io.rondo.protocol.state;

/**
 * Loads the state of a batch of tokens into the processor's cache. Loads in one short loop overlap, while each handler would wait
 * for its own. It changes nothing. See journal/flat-engine.md.
 */
public final class CachePrefetcher {
    private static final int BATCH_SIZE = 64;

    private final ReplicaIndexes indexes;

    private final long[] tokens = new long[BATCH_SIZE];
    private final long[] writtenTokens = new long[BATCH_SIZE];
    private int tokenCount;
    private int writtenTokenCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long loadedSum;

    CachePrefetcher(ReplicaIndexes indexes) {
        this.indexes = indexes;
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
            RangeState range = indexes.rangesByIndex[indexes.ranges.getRange(tokens[index])];
            sum += indexes.tokens.loadSlot(tokens[index]) + (range == null ? 0 : range.loadFields());
        }
        for (int index = 0; index < writtenTokenCount; index++) {
            RangeState range = indexes.rangesByIndex[indexes.ranges.getRange(writtenTokens[index])];
            sum += range == null ? 0 : range.applied.loadEnd();
        }
        loadedSum = sum;

        tokenCount = 0;
        writtenTokenCount = 0;
    }
}

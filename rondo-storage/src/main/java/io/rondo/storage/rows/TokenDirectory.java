package io.rondo.storage.rows;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The tokens of a {@link WriteBuffer}, sorted only when a scan or a flush asks. While none is added, any thread may read. */
final class TokenDirectory {
    private final long[][] addedTokens = new long[TokenBuckets.COUNT][];
    private final int[] tokenCounts = new int[TokenBuckets.COUNT];
    private final AtomicReferenceArray<long @Nullable []> sortedTokens = new AtomicReferenceArray<>(TokenBuckets.COUNT);

    TokenDirectory() {
        Arrays.fill(addedTokens, LongArrays.EMPTY_ARRAY);
    }

    void add(long token) {
        int bucket = TokenBuckets.getBucket(token);
        int index = tokenCounts[bucket]++;
        if (index == addedTokens[bucket].length) {
            addedTokens[bucket] = Arrays.copyOf(addedTokens[bucket], 2 * index + 6);
        }
        addedTokens[bucket][index] = token;
    }

    /** The tokens of one of the {@link TokenBuckets} in ascending order, possibly with repetitions. */
    long[] getSortedTokens(int bucket) {
        int tokenCount = tokenCounts[bucket];
        long[] previous = tokenCount == 0 ? LongArrays.EMPTY_ARRAY : sortedTokens.get(bucket);
        if (previous != null && previous.length == tokenCount) {
            return previous;
        }
        long[] tokens = Arrays.copyOf(addedTokens[bucket], tokenCount);
        if (previous != null) {
            // The last sort then only merges two runs.
            System.arraycopy(previous, 0, tokens, 0, previous.length);
            Arrays.sort(tokens, previous.length, tokenCount);
        }
        Arrays.sort(tokens);
        sortedTokens.set(bucket, tokens);
        return tokens;
    }
}

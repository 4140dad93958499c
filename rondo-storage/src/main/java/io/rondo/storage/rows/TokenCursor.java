package io.rondo.storage.rows;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Visits once each token of a {@link TokenDirectory} between two inclusive bounds. A single token is visited without a search. */
final class TokenCursor {
    private final TokenDirectory directory;
    private final long firstToken;
    private final long lastToken;
    private final boolean isReversed;

    /** The buckets that remain, both inclusive. */
    private int lowBucket;

    private int highBucket;

    private long[] tokens = LongArrays.EMPTY_ARRAY;
    private int index;
    private long token;
    private boolean hasToken;

    TokenCursor(TokenDirectory directory, long firstToken, long lastToken, boolean isReversed) {
        this.directory = directory;
        this.firstToken = firstToken;
        this.lastToken = lastToken;
        this.isReversed = isReversed;
        lowBucket = TokenBuckets.getBucket(firstToken);
        highBucket = TokenBuckets.getBucket(lastToken);
        if (firstToken == lastToken) {
            tokens = new long[] {firstToken};
            lowBucket++;
        }
    }

    /** Moves to the next token, and returns whether there is one. */
    boolean advance() {
        while (true) {
            if (index >= 0 && index < tokens.length) {
                long nextToken = tokens[isReversed ? index-- : index++];
                if (!hasToken || nextToken != token) {
                    token = nextToken;
                    hasToken = true;
                    return token >= firstToken && token <= lastToken;
                }
            } else if (lowBucket <= highBucket) {
                tokens = directory.getSortedTokens(isReversed ? highBucket-- : lowBucket++);
                int foundIndex = Arrays.binarySearch(tokens, isReversed ? lastToken : firstToken);
                index = foundIndex >= 0 ? foundIndex : -foundIndex - (isReversed ? 2 : 1);
            } else {
                return false;
            }
        }
    }

    long getToken() {
        return token;
    }
}

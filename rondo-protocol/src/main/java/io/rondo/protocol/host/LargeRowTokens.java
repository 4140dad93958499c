package io.rondo.protocol.host;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Arrays;

/** The tokens on which the engines of a node have most recently written or read megabytes at once. Any thread may call. */
public final class LargeRowTokens {
    private static final int MAX_TOKEN_COUNT = 1 << 16;

    private final LongLinkedOpenHashSet tokens = new LongLinkedOpenHashSet();
    /** Spares the usual node the lock. */
    private volatile boolean isEmpty = true;

    public synchronized void addToken(long token) {
        isEmpty = false;
        tokens.addAndMoveToLast(token);
        if (tokens.size() > MAX_TOKEN_COUNT) {
            tokens.removeFirstLong();
        }
    }

    /** Returns those of {@code candidates} that have large rows. */
    public long[] selectTokens(long[] candidates) {
        if (isEmpty) {
            return new long[0];
        }
        synchronized (this) {
            return Arrays.stream(candidates).filter(tokens::contains).toArray();
        }
    }

    public boolean containsAny(long[] candidates) {
        return !isEmpty && selectTokens(candidates).length > 0;
    }
}

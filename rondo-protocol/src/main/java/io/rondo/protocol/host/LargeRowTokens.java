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

    public boolean containsAny(long[] candidates) {
        if (isEmpty) {
            return false;
        }
        synchronized (this) {
            return Arrays.stream(candidates).anyMatch(tokens::contains);
        }
    }
}

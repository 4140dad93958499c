package io.rondo.storage.rows;

import static io.rondo.storage.rows.EntryArena.NO_ENTRY;

/**
 * Loads the entries of a {@link WriteBuffer} into the processor's cache just before a cursor visits them in ascending order. They lie
 * in the order of their writes, so the cursor would wait for each. The trees of several tokens are loaded level by level.
 */
final class TreePrefetcher {
    private static final int TOKEN_COUNT = 16;
    private static final int MAX_ENTRY_COUNT = 256;

    private final EntryArena arena;
    private final TokenCursor tokens;
    private final int[] entries = new int[MAX_ENTRY_COUNT + 2];
    private long lastToken = Long.MIN_VALUE;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long loadedSum;

    TreePrefetcher(EntryArena arena, TokenDirectory directory) {
        this.arena = arena;
        tokens = new TokenCursor(directory, Long.MIN_VALUE, Long.MAX_VALUE, false);
    }

    /** Call when the cursor has reached {@code token}. */
    void prefetchAfter(long token) {
        if (token < lastToken) {
            return;
        }
        int count = 0;
        while (count < TOKEN_COUNT && tokens.advance()) {
            lastToken = tokens.getToken();
            entries[count++] = arena.getRoot(lastToken);
        }
        long sum = 0;
        for (int levelStart = 0, levelEnd = count; levelStart < levelEnd; levelStart = levelEnd, levelEnd = count) {
            for (int index = levelStart; index < levelEnd; index++) {
                sum += arena.prefetchKey(entries[index]);
            }
            for (int index = levelStart; index < levelEnd && count <= MAX_ENTRY_COUNT; index++) {
                if (entries[index] != NO_ENTRY) {
                    sum += arena.prefetchValue(entries[index]);
                    entries[count] = arena.getChild(entries[index], false);
                    count += Integer.signum(entries[count]);
                    entries[count] = arena.getChild(entries[index], true);
                    count += Integer.signum(entries[count]);
                }
            }
        }
        loadedSum += sum;
    }
}

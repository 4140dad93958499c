package io.rondo.storage.rows;

import static io.rondo.storage.rows.EntryArena.NO_ENTRY;

import io.rondo.protocol.row.Keys;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Visits the entries of a {@link WriteBuffer} in an interval, in either direction. */
final class EntryCursor {
    private final EntryArena entries;
    private final TokenCursor tokens;
    private final byte[] start;
    private final byte[] end;
    private final boolean isReversed;

    /** The ancestors of the current entry that follow it, the nearest last. */
    private final IntArrayList path = new IntArrayList();

    private int entry = NO_ENTRY;

    EntryCursor(EntryArena entries, TokenDirectory directory, byte[] start, byte[] end, boolean isReversed) {
        this.entries = entries;
        this.tokens = new TokenCursor(directory, Keys.getToken(start), Keys.getToken(end), isReversed);
        this.start = start;
        this.end = end;
        this.isReversed = isReversed;
    }

    /** Moves to the next entry, and returns whether there is one. After the last, it must not be called again. */
    boolean advance() {
        if (entry != NO_ENTRY) {
            for (int node = entries.getChild(entry, !isReversed);
                    node != NO_ENTRY;
                    node = entries.getChild(node, isReversed)) {
                path.add(node);
            }
        }
        while (path.isEmpty() || compareToInterval(path.topInt()) != 0) {
            if (!tokens.advance()) {
                return false;
            }
            path.clear();
            descendFrom(entries.getRoot(tokens.getToken()));
        }
        entry = path.popInt();
        return true;
    }

    EntryArena getArena() {
        return entries;
    }

    int getEntry() {
        return entry;
    }

    long getToken() {
        return tokens.getToken();
    }

    /** Extends the path to the first entry of a tree that does not precede the interval. */
    private void descendFrom(int root) {
        for (int node = root; node != NO_ENTRY; ) {
            int order = compareToInterval(node);
            boolean precedesInterval = isReversed ? order > 0 : order < 0;
            if (!precedesInterval) {
                path.add(node);
            }
            node = entries.getChild(node, precedesInterval != isReversed);
        }
    }

    /** Whether {@code node} is below, in or above the part of the interval that has the current token. */
    private int compareToInterval(int node) {
        int order = Long.compare(entries.getToken(node), tokens.getToken());
        if (order != 0) {
            return order;
        }
        if (entries.compareKey(node, start) < 0) {
            return -1;
        }
        return entries.compareKey(node, end) < 0 ? 0 : 1;
    }
}

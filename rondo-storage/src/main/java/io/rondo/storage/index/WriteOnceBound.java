package io.rondo.storage.index;

import io.rondo.protocol.row.Keys;

/**
 * An upper bound of the {@linkplain Keys#WRITE_ONCE_KIND write-once} keys of all tokens, by the first bytes after their kind. Those
 * mostly ascend, so it shows without a filter or a read that a new key is in no table file.
 */
final class WriteOnceBound {
    private static final int PREFIX_LENGTH = 7;

    /** Negative if there is no key. */
    private long highestPrefix = -1;

    long getHighestPrefix() {
        return highestPrefix;
    }

    void raiseTo(long prefix) {
        highestPrefix = Math.max(highestPrefix, prefix);
    }

    /** Ignores a key of another kind. */
    void addKey(byte[] key) {
        if (Keys.isWriteOnce(key)) {
            raiseTo(getPrefix(key));
        }
    }

    boolean excludesKey(byte[] key) {
        return Keys.isWriteOnce(key) && getPrefix(key) > highestPrefix;
    }

    private static long getPrefix(byte[] key) {
        long prefix = 0;
        for (int index = Keys.TOKEN_LENGTH + 1; index <= Keys.TOKEN_LENGTH + PREFIX_LENGTH; index++) {
            prefix = (prefix << Byte.SIZE) | (index < key.length ? Byte.toUnsignedInt(key[index]) : 0);
        }
        return prefix;
    }
}

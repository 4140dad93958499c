package io.rondo.storage.rows;

/** Divides the tokens into equal, ordered buckets, so that an operation on a range of tokens visits only a few. */
final class TokenBuckets {
    private static final int BITS = 12;

    static final int COUNT = 1 << BITS;

    private TokenBuckets() {}

    static int getBucket(long token) {
        return (int) ((token ^ Long.MIN_VALUE) >>> (Long.SIZE - BITS));
    }
}

package io.rondo.cql;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The token function that Cassandra drivers route by: the first half of MurmurHash3 x64-128 with seed 0. It
 * sign-extends the tail bytes, so library implementations of the standard hash give other values.
 */
public final class Murmur3Partitioner {
    /** The name by which drivers recognize the function. */
    public static final String NAME = "org.apache.cassandra.dht.Murmur3Partitioner";

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int BLOCK_LENGTH = 16;
    private static final long C1 = 0x87c37b91114253d5L;
    private static final long C2 = 0x4cf5ad432745937fL;

    private Murmur3Partitioner() {}

    /** The token of a serialized partition key. It is never {@code Long.MIN_VALUE}. */
    public static long getToken(byte[] key) {
        long h1 = 0;
        long h2 = 0;
        int tailOffset = key.length - key.length % BLOCK_LENGTH;
        for (int offset = 0; offset < tailOffset; offset += BLOCK_LENGTH) {
            h1 ^= mixLow((long) LONG.get(key, offset));
            h1 = (Long.rotateLeft(h1, 27) + h2) * 5 + 0x52dce729;
            h2 ^= mixHigh((long) LONG.get(key, offset + Long.BYTES));
            h2 = (Long.rotateLeft(h2, 31) + h1) * 5 + 0x38495ab5;
        }
        h1 ^= mixLow(readTail(key, tailOffset)) ^ key.length;
        h2 ^= mixHigh(readTail(key, tailOffset + Long.BYTES)) ^ key.length;
        h1 += h2;
        h2 += h1;
        long token = mixFinal(h1) + mixFinal(h2);
        return token == Long.MIN_VALUE ? Long.MAX_VALUE : token;
    }

    private static long readTail(byte[] key, int offset) {
        long word = 0;
        for (int i = 0; i < Long.BYTES && offset + i < key.length; i++) {
            word ^= (long) key[offset + i] << (Byte.SIZE * i);
        }
        return word;
    }

    private static long mixLow(long word) {
        return Long.rotateLeft(word * C1, 31) * C2;
    }

    private static long mixHigh(long word) {
        return Long.rotateLeft(word * C2, 33) * C1;
    }

    private static long mixFinal(long hash) {
        hash = (hash ^ (hash >>> 33)) * 0xff51afd7ed558ccdL;
        hash = (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
        return hash ^ (hash >>> 33);
    }
}

package io.rondo.protocol.execution;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.row.Write;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of an execution, and the last write to each, for as long as its commands use only single keys. */
final class HashedRows {
    private static final int MIN_BUCKET_COUNT = 8;

    /** Only keys that were chosen to collide exceed it. */
    private static final int MAX_CHAIN_LENGTH = 16;

    private static final class Entry {
        final byte[] key;
        final int hash;

        @Nullable
        Entry next;

        byte @Nullable [] value;

        /** -1 unless the key is written. */
        int writeIndex = -1;

        Entry(byte[] key, int hash, @Nullable Entry next) {
            this.key = key;
            this.hash = hash;
            this.next = next;
        }
    }

    private final List<Write> writes = new ArrayList<>(2);
    private @Nullable Entry[] buckets = new Entry[MIN_BUCKET_COUNT];
    private int entryCount;
    private boolean hasLongChain;

    byte @Nullable [] get(byte[] key) {
        Entry entry = findEntry(key, hashKey(key));
        return entry == null ? null : entry.value;
    }

    boolean isWritten(byte[] key) {
        Entry entry = findEntry(key, hashKey(key));
        return entry != null && entry.writeIndex >= 0;
    }

    /** Call before the first write. */
    void putInput(byte[] key, byte[] value) {
        getOrCreateEntry(key).value = value;
    }

    /** {@code write} must not delete an interval. Returns the earlier write that it replaces, or null. */
    @Nullable
    Write putWrite(Write write) {
        Entry entry = getOrCreateEntry(write.key());
        entry.value = write instanceof Write.Put put ? put.value() : null;
        if (entry.writeIndex >= 0) {
            return writes.set(entry.writeIndex, write);
        }
        entry.writeIndex = writes.size();
        writes.add(write);
        return null;
    }

    /** One for each written key, in no particular order. */
    List<Write> getWrites() {
        return writes;
    }

    /** Whether so many keys collide that a tree would be faster. */
    boolean hasLongChain() {
        return hasLongChain;
    }

    private @Nullable Entry findEntry(byte[] key, int hash) {
        Entry entry = buckets[hash & (buckets.length - 1)];
        for (int length = 1; entry != null && !(entry.hash == hash && Arrays.equals(entry.key, key)); length++) {
            hasLongChain |= length > MAX_CHAIN_LENGTH;
            entry = entry.next;
        }
        return entry;
    }

    private Entry getOrCreateEntry(byte[] key) {
        int hash = hashKey(key);
        Entry entry = findEntry(key, hash);
        if (entry == null) {
            if (++entryCount > buckets.length) {
                growBuckets();
            }
            int index = hash & (buckets.length - 1);
            entry = new Entry(key, hash, buckets[index]);
            buckets[index] = entry;
        }
        return entry;
    }

    private void growBuckets() {
        @Nullable Entry[] oldBuckets = buckets;
        buckets = new Entry[4 * oldBuckets.length];
        for (Entry first : oldBuckets) {
            for (Entry entry = first; entry != null; ) {
                Entry next = entry.next;
                int index = entry.hash & (buckets.length - 1);
                entry.next = buckets[index];
                buckets[index] = entry;
                entry = next;
            }
        }
    }

    private static int hashKey(byte[] key) {
        if (key.length < Long.BYTES) {
            return Arrays.hashCode(key);
        }
        // The last word may overlap the one before it.
        long hash = key.length + HashCommon.mix(ByteReader.getFixed(key, key.length - Long.BYTES, Long.BYTES));
        for (int offset = 0; offset < key.length - Long.BYTES; offset += Long.BYTES) {
            hash = HashCommon.mix(hash + ByteReader.getFixed(key, offset, Long.BYTES));
        }
        return (int) (hash ^ (hash >>> Integer.SIZE));
    }
}

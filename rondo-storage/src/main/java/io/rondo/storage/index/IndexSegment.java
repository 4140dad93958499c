package io.rondo.storage.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.row.Keys;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * For each group in a 4,096th of the ring, a superset of the tokens that have rows of it. A group with so many tokens that
 * reading all rows is about as fast is <em>dense</em>, and has no list.
 */
final class IndexSegment {
    static final int COUNT = 1 << 12;

    private static final int TOKEN_SHIFT = Long.numberOfLeadingZeros(COUNT) + 1;
    private static final int MIN_LIST_CAPACITY = 64;

    /** A scan reads this much in about the time of one disk seek. */
    private static final int BYTES_PER_LISTED_TOKEN = 32 << 10;

    /** An insertion copies its list, and a flush writes it. */
    private static final int MAX_LIST_CAPACITY = 1 << 15;

    /** Once the lists of an event loop have this many tokens, which take 4 MiB, none grows beyond {@link #MIN_LIST_CAPACITY}. */
    private static final int SOFT_TOKEN_LIMIT = 1 << 19;

    /** At this many, which take 8 MiB, none grows beyond {@link #SPARSE_LIST_CAPACITY}. */
    private static final int HARD_TOKEN_LIMIT = 1 << 20;

    /** The smallest groups gain most from a list. */
    private static final int SPARSE_LIST_CAPACITY = 2;

    /** Compared by identity. */
    private static final long[] DENSE = new long[0];

    /** The lists are sorted, and never modified. */
    private final Int2ObjectMap<long[]> tokensByGroup = new Int2ObjectOpenHashMap<>(2);

    /** The size of the rows when the segment was built, plus the writes that it has seen since. */
    private long writtenBytes;

    private long builtBytes;
    private int tokenCount;

    static int getNumber(long token) {
        return (int) ((token ^ Long.MIN_VALUE) >>> TOKEN_SHIFT);
    }

    static long getFirstToken(int number) {
        return ((long) number << TOKEN_SHIFT) ^ Long.MIN_VALUE;
    }

    static long getLastToken(int number) {
        return getFirstToken(number + 1) - 1;
    }

    static IndexSegment decode(byte[] encoded) {
        ByteBuf buffer = Unpooled.wrappedBuffer(encoded);
        IndexSegment segment = new IndexSegment();
        segment.writtenBytes = buffer.readLong();
        segment.builtBytes = buffer.readLong();
        while (buffer.isReadable()) {
            int group = buffer.readInt();
            long[] tokens = new long[buffer.readInt()];
            Arrays.setAll(tokens, _ -> buffer.readLong());
            segment.setTokens(group, tokens.length == 0 ? DENSE : tokens);
        }
        return segment;
    }

    byte[] encode() {
        ByteBuf buffer = Unpooled.buffer().writeLong(writtenBytes).writeLong(builtBytes);
        for (Int2ObjectMap.Entry<long[]> entry : tokensByGroup.int2ObjectEntrySet()) {
            buffer.writeInt(entry.getIntKey()).writeInt(entry.getValue().length);
            Arrays.stream(entry.getValue()).forEach(buffer::writeLong);
        }
        return ByteBufUtil.getBytes(buffer);
    }

    /** Null if {@code group} is dense. */
    long @Nullable [] findTokens(int group) {
        long[] tokens = tokensByGroup.getOrDefault(group, LongArrays.EMPTY_ARRAY);
        return tokens == DENSE ? null : tokens;
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    int getTokenCount() {
        return tokenCount;
    }

    boolean isListed(int group, long token) {
        long[] tokens = findTokens(group);
        return tokens != null && Arrays.binarySearch(tokens, token) >= 0;
    }

    void addBytes(long byteCount) {
        writtenBytes += byteCount;
    }

    /**
     * Returns whether the segment has changed.
     *
     * @param loopTokenCount the number of tokens in all lists of the event loop
     */
    boolean addRow(byte[] key, int rowBytes, int loopTokenCount) {
        writtenBytes += rowBytes;
        int group = Keys.getGroup(key);
        return group != Keys.NO_GROUP && addToken(group, Keys.getToken(key), loopTokenCount);
    }

    private boolean addToken(int group, long token, int loopTokenCount) {
        long[] tokens = findTokens(group);
        int index = tokens == null ? -1 : -Arrays.binarySearch(tokens, token) - 1;
        if (tokens == null || index < 0) {
            return false;
        }
        long[] extended = DENSE;
        if (tokens.length < getListCapacity(loopTokenCount)) {
            extended = Arrays.copyOf(tokens, tokens.length + 1);
            System.arraycopy(tokens, index, extended, index + 1, tokens.length - index);
            extended[index] = token;
        }
        setTokens(group, extended);
        return true;
    }

    /** Returns whether the segment has changed. */
    boolean removeToken(int group, long token) {
        if (!isListed(group, token)) {
            return false;
        }
        long[] tokens = tokensByGroup.get(group);
        int index = Arrays.binarySearch(tokens, token);
        long[] reduced = Arrays.copyOf(tokens, tokens.length - 1);
        System.arraycopy(tokens, index + 1, reduced, index, reduced.length - index);
        setTokens(group, reduced);
        if (reduced.length == 0) {
            tokensByGroup.remove(group);
        }
        return true;
    }

    /** Returns whether the segment has changed. */
    boolean removeGroups(IntPredicate isRemoved) {
        int[] groups = tokensByGroup.keySet().intStream().filter(isRemoved).toArray();
        for (int group : groups) {
            tokenCount -= tokensByGroup.remove(group).length;
        }
        return groups.length > 0;
    }

    void addAll(IndexSegment other, int loopTokenCount) {
        writtenBytes += other.writtenBytes;
        for (Int2ObjectMap.Entry<long[]> entry : other.tokensByGroup.int2ObjectEntrySet()) {
            if (entry.getValue() == DENSE) {
                setTokens(entry.getIntKey(), DENSE);
            }
            Arrays.stream(entry.getValue()).forEach(token -> addToken(entry.getIntKey(), token, loopTokenCount));
        }
    }

    private long getListCapacity(int loopTokenCount) {
        if (loopTokenCount < SOFT_TOKEN_LIMIT) {
            return Math.min(MIN_LIST_CAPACITY + writtenBytes / BYTES_PER_LISTED_TOKEN, MAX_LIST_CAPACITY);
        }
        return loopTokenCount < HARD_TOKEN_LIMIT ? MIN_LIST_CAPACITY : SPARSE_LIST_CAPACITY;
    }

    private void setTokens(int group, long[] tokens) {
        long[] old = tokensByGroup.put(group, tokens);
        tokenCount += tokens.length - (old == null ? 0 : old.length);
    }

    void markBuilt() {
        builtBytes = writtenBytes;
    }

    /** Whether enough has been written to pay for reading all rows again. */
    boolean isRebuildAffordable() {
        return writtenBytes > builtBytes + builtBytes / 8;
    }
}

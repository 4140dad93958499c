package io.rondo.storage.index;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one event loop, and their stored form: a row for each segment, and a root with the sum of their checksums,
 * the sequence of the loop's last flushed write and its {@link WriteOnceBound}. Rows that do not match the root, as in a store without an index or
 * after the loss of a block, leave every segment <em>unknown</em>.
 *
 * <pre>root = sequence:8 checksumSum:8 (bound:8 unboundedNumbers:bitset)?   releases 0.5.0 and 0.6.0 stored no bound</pre>
 */
final class SegmentTable {
    private static final int ROOT_NUMBER = IndexSegment.COUNT;
    private static final int INVALIDATION_NUMBER = ROOT_NUMBER + 1;
    private static final int ROOT_HEADER_LENGTH = 2 * Long.BYTES;
    private static final byte[] EMPTY_VALUE = {};
    private static final byte[] UNKNOWN_VALUE = {0};

    private final byte[] keyPrefix;
    private final @Nullable IndexSegment[] segments = new IndexSegment[IndexSegment.COUNT];
    private final BitSet unknownNumbers = new BitSet();

    /** The segments whose lists are valid, but whose write-once keys {@link #fileBound} may not cover. */
    private final BitSet unboundedNumbers = new BitSet();

    private final BitSet changedNumbers = new BitSet();
    private final int[] storedChecksums = new int[IndexSegment.COUNT];

    /** Covers the {@linkplain #isBounded bounded} segments of the table files, and of the write buffers that have been frozen. */
    private final WriteOnceBound fileBound = new WriteOnceBound();

    private int tokenCount;

    /** Creates the table of a store without rows. */
    SegmentTable(byte[] keyPrefix) {
        this.keyPrefix = keyPrefix;
    }

    /** @param rows those whose keys start with the prefix */
    void load(List<Row> rows, long sequence) {
        byte[][] values = new byte[INVALIDATION_NUMBER + 1][];
        Arrays.fill(values, EMPTY_VALUE);
        rows.forEach(row -> values[ByteBuffer.wrap(row.key()).getShort(keyPrefix.length)] = row.value());
        Arrays.setAll(storedChecksums, number -> computeChecksum(values[number]));
        ByteBuffer root = ByteBuffer.wrap(values[ROOT_NUMBER]);
        boolean isValid = root.remaining() >= ROOT_HEADER_LENGTH
                && root.getLong() == sequence
                && root.getLong() == sumChecksums()
                && (values[INVALIDATION_NUMBER].length == 0
                        || ByteBuffer.wrap(values[INVALIDATION_NUMBER]).getLong() < sequence);
        for (int number = 0; number < IndexSegment.COUNT; number++) {
            if (!isValid || Arrays.equals(values[number], UNKNOWN_VALUE)) {
                unknownNumbers.set(number);
            } else if (values[number].length > 0) {
                replace(number, IndexSegment.decode(values[number]));
            }
        }
        changedNumbers.set(0, IndexSegment.COUNT, !isValid);
        if (isValid && root.hasRemaining()) {
            fileBound.raiseTo(root.getLong());
            unboundedNumbers.or(BitSet.valueOf(root));
        } else if (isValid) {
            unboundedNumbers.set(0, IndexSegment.COUNT);
        }
    }

    /** The rows that must be stored together with the write {@code sequence}, in key order. */
    List<Row> takeChangedRows(long sequence) {
        List<Row> rows = new ArrayList<>();
        changedNumbers.stream().forEach(number -> {
            IndexSegment segment = segments[number];
            byte[] value = segment != null ? segment.encode() : isUnknown(number) ? UNKNOWN_VALUE : EMPTY_VALUE;
            storedChecksums[number] = computeChecksum(value);
            rows.add(new Row(createKey(number), value));
        });
        changedNumbers.clear();
        rows.add(new Row(createKey(ROOT_NUMBER), encodeRoot(sequence)));
        return rows;
    }

    /** A row that invalidates the stored index until a write after {@code sequence} is flushed. */
    Row createInvalidation(long sequence) {
        return new Row(
                createKey(INVALIDATION_NUMBER),
                ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
    }

    WriteOnceBound getFileBound() {
        return fileBound;
    }

    boolean isUnknown(int number) {
        return unknownNumbers.get(number);
    }

    /** Whether {@link #getFileBound} covers the segment. If not, it does so after a rebuild. */
    boolean isBounded(int number) {
        return !isUnknown(number) && !unboundedNumbers.get(number);
    }

    boolean isRebuildAffordable(int number) {
        IndexSegment segment = segments[number];
        return segment != null && segment.isRebuildAffordable();
    }

    /** An estimate of the size of the rows of all groups in the segment. */
    long getWrittenBytes(int number) {
        IndexSegment segment = segments[number];
        return segment == null ? 0 : segment.getWrittenBytes();
    }

    int getTokenCount() {
        return tokenCount;
    }

    /** Null if the segment is unknown or {@code group} is dense in it. */
    long @Nullable [] findTokens(int number, int group) {
        IndexSegment segment = segments[number];
        return segment != null ? segment.findTokens(group) : isUnknown(number) ? null : LongArrays.EMPTY_ARRAY;
    }

    void addRow(byte[] key, int rowBytes) {
        int number = IndexSegment.getNumber(Keys.getToken(key));
        IndexSegment segment = findOrCreate(number);
        if (segment != null) {
            int oldCount = segment.getTokenCount();
            if (segment.addRow(key, rowBytes, tokenCount)) {
                recordChange(number, segment.getTokenCount() - oldCount);
            }
        }
    }

    /** Does nothing if the segment is unknown. {@code edit} returns whether it has changed a list. */
    void update(int number, Predicate<IndexSegment> edit) {
        IndexSegment segment = findOrCreate(number);
        if (segment != null) {
            int oldCount = segment.getTokenCount();
            if (edit.test(segment)) {
                recordChange(number, segment.getTokenCount() - oldCount);
            }
        }
    }

    /** Like {@link #update}, for each segment that has rows. */
    void updateExisting(Predicate<IndexSegment> edit) {
        for (int number = 0; number < IndexSegment.COUNT; number++) {
            if (segments[number] != null) {
                update(number, edit);
            }
        }
    }

    /** @param segment null if it has no rows */
    void replace(int number, @Nullable IndexSegment segment) {
        IndexSegment old = segments[number];
        segments[number] = segment;
        unknownNumbers.clear(number);
        unboundedNumbers.clear(number);
        recordChange(number, (segment == null ? 0 : segment.getTokenCount()) - (old == null ? 0 : old.getTokenCount()));
    }

    private @Nullable IndexSegment findOrCreate(int number) {
        if (segments[number] == null && !isUnknown(number)) {
            segments[number] = new IndexSegment();
        }
        return segments[number];
    }

    private void recordChange(int number, int addedTokenCount) {
        changedNumbers.set(number);
        tokenCount += addedTokenCount;
    }

    private byte[] createKey(int number) {
        return ByteBuffer.allocate(keyPrefix.length + Short.BYTES)
                .put(keyPrefix)
                .putShort((short) number)
                .array();
    }

    private byte[] encodeRoot(long sequence) {
        byte[] unboundedBits = unboundedNumbers.toByteArray();
        return ByteBuffer.allocate(ROOT_HEADER_LENGTH + Long.BYTES + unboundedBits.length)
                .putLong(sequence)
                .putLong(sumChecksums())
                .putLong(fileBound.getHighestPrefix())
                .put(unboundedBits)
                .array();
    }

    private long sumChecksums() {
        return Arrays.stream(storedChecksums).asLongStream().sum();
    }

    private static int computeChecksum(byte[] value) {
        CRC32C checksum = new CRC32C();
        checksum.update(value);
        return (int) checksum.getValue();
    }
}

package io.rondo.protocol.catchup;

import io.rondo.protocol.message.RowDigests;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Compares sorted rows by the hashes of their {@linkplain RowDigests.Segment segments}. */
final class Segments {
    /** The rows of a segment, as indexes into a list. */
    private record Extent(int startIndex, int endIndex) {}

    private Segments() {}

    /** Starts a segment at each token, and within a token after {@code maxSegmentBytes}. */
    static List<RowDigests.Segment> createSegments(List<Row> rows, long salt, int maxSegmentBytes) {
        MessageDigest digest = createDigest();
        List<RowDigests.Segment> segments = new ArrayList<>();
        for (int endIndex = 0; endIndex < rows.size(); ) {
            int startIndex = endIndex;
            long token = getToken(rows, startIndex);
            for (long byteCount = 0;
                    endIndex < rows.size() && getToken(rows, endIndex) == token && byteCount < maxSegmentBytes;
                    endIndex++) {
                byteCount +=
                        rows.get(endIndex).key().length + rows.get(endIndex).value().length;
            }
            boolean startsToken = startIndex == 0 || getToken(rows, startIndex - 1) != token;
            segments.add(new RowDigests.Segment(
                    startsToken
                            ? Keys.getTokenStart(token)
                            : rows.get(startIndex).key(),
                    computeHash(digest, salt, rows.subList(startIndex, endIndex))));
        }
        return segments;
    }

    /** The indexes of the segments of {@code digests} whose rows are the same in {@code rows}. */
    static BitSet findEqualSegments(List<Row> rows, RowDigests digests) {
        MessageDigest digest = createDigest();
        List<Extent> extents = findExtents(rows, digests.segments());
        BitSet equalIndexes = new BitSet();
        for (int index = 0; index < extents.size(); index++) {
            List<Row> segmentRows = rows.subList(
                    extents.get(index).startIndex(), extents.get(index).endIndex());
            equalIndexes.set(
                    index,
                    !segmentRows.isEmpty()
                            && computeHash(digest, digests.salt(), segmentRows)
                                    == digests.segments().get(index).hash());
        }
        return equalIndexes;
    }

    /** The {@code rows} outside the segments at {@code indexes}. */
    static List<Row> excludeSegments(List<Row> rows, RowDigests digests, BitSet indexes) {
        List<Extent> extents = findExtents(rows, digests.segments());
        List<Row> remaining = new ArrayList<>();
        int rowIndex = 0;
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            remaining.addAll(rows.subList(rowIndex, extents.get(index).startIndex()));
            rowIndex = extents.get(index).endIndex();
        }
        remaining.addAll(rows.subList(rowIndex, rows.size()));
        return remaining;
    }

    private static List<Extent> findExtents(List<Row> rows, List<RowDigests.Segment> segments) {
        List<Extent> extents = new ArrayList<>(segments.size());
        int endIndex = 0;
        for (int index = 0; index < segments.size(); index++) {
            byte[] startKey = segments.get(index).startKey();
            byte[] tokenEnd = Keys.getTokenEnd(Keys.getToken(startKey));
            byte[] endKey = index + 1 < segments.size()
                    ? Keys.min(tokenEnd, segments.get(index + 1).startKey())
                    : tokenEnd;
            int startIndex = skipRowsBelow(rows, endIndex, startKey);
            endIndex = skipRowsBelow(rows, startIndex, endKey);
            extents.add(new Extent(startIndex, endIndex));
        }
        return extents;
    }

    /** The first index from {@code startIndex} whose row is not below {@code key}. */
    static int skipRowsBelow(List<Row> rows, int startIndex, byte[] key) {
        int index = startIndex;
        while (index < rows.size() && Keys.ORDER.compare(rows.get(index).key(), key) < 0) {
            index++;
        }
        return index;
    }

    private static long getToken(List<Row> rows, int index) {
        return Keys.getToken(rows.get(index).key());
    }

    /** A collision would keep an outdated row. Users choose the values, so the hash is cryptographic and salted. */
    private static long computeHash(MessageDigest digest, long salt, List<Row> rows) {
        ByteBuffer header = ByteBuffer.allocate(Long.BYTES);
        digest.update(header.putLong(0, salt).array());
        for (Row row : rows) {
            digest.update(header.putInt(0, row.key().length)
                    .putInt(Integer.BYTES, row.value().length)
                    .array());
            digest.update(row.key());
            digest.update(row.value());
        }
        return ByteBuffer.wrap(digest.digest()).getLong();
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }
}

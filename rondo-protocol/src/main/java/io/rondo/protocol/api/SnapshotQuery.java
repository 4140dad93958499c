package io.rondo.protocol.api;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Database#read} that opens, reads or closes a snapshot of an interval of one token, which one replica holds. A last span marks
 * it, as for a {@link BoundedQuery}. The key of that marker is the snapshot's <b>handle</b>: the token, the replica and an ID. A read
 * fails with {@link Failure#TIMEOUT} if the replica has lost the snapshot. See journal/partition-snapshots.md.
 */
public record SnapshotQuery(Kind kind, List<Span> spans, byte[] handle, int maxBytes) {
    private static final int FIRST_MARKER = 5;
    private static final Kind[] KINDS = Kind.values();

    /** Encoded by ordinal. */
    public enum Kind {
        OPEN,
        READ,
        CLOSE
    }

    /** The result has the handle, and a {@link ReadResult#committedMicros} that settles the expiry of all cells of the snapshot. */
    public static List<Span> encodeOpen(Span interval) {
        return encodeSpans(Kind.OPEN, List.of(interval), Keys.getTokenStart(interval.getFirstToken()), 0);
    }

    /** The result ends with the row at which it reaches {@code maxBytes}. Its last page is then truncated, and further ones are absent. */
    public static List<Span> encodeRead(byte[] handle, List<Span> spans, int maxBytes) {
        return encodeSpans(Kind.READ, spans, handle, maxBytes);
    }

    public static List<Span> encodeClose(byte[] handle) {
        return encodeSpans(Kind.CLOSE, List.of(Span.ofKey(handle)), handle, 0);
    }

    public static @Nullable SnapshotQuery tryDecode(List<Span> encoded) {
        if (encoded.size() == 1) {
            return null;
        }
        Span marker = encoded.getLast();
        int ordinal = marker.rowLimit() - FIRST_MARKER;
        return marker.end() == null && ordinal >= 0 && ordinal < KINDS.length
                ? new SnapshotQuery(
                        KINDS[ordinal], encoded.subList(0, encoded.size() - 1), marker.start(), marker.byteLimit())
                : null;
    }

    public static ReadResult encodeOpenResult(long token, int nodeId, long snapshotId, long committedMicros) {
        byte[] handle = Keys.allocate(token, Integer.BYTES + Long.BYTES);
        ByteBuffer.wrap(handle).position(Keys.TOKEN_LENGTH).putInt(nodeId).putLong(snapshotId);
        return new ReadResult(
                List.of(new Page(List.of(new Row(handle, new byte[0])), false)), committedMicros, committedMicros);
    }

    public static byte[] decodeHandle(ReadResult openResult) {
        return openResult.pages().getFirst().rows().getFirst().key();
    }

    public int getNodeId() {
        return ByteBuffer.wrap(handle).getInt(Keys.TOKEN_LENGTH);
    }

    public long getSnapshotId() {
        return ByteBuffer.wrap(handle).getLong(Keys.TOKEN_LENGTH + Integer.BYTES);
    }

    private static List<Span> encodeSpans(Kind kind, List<Span> spans, byte[] handle, int maxBytes) {
        Span marker = new Span(handle, null, false, FIRST_MARKER + kind.ordinal(), maxBytes);
        return Stream.concat(spans.stream(), Stream.of(marker)).toList();
    }
}

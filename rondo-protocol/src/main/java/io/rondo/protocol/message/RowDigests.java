package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * Describes all rows that the receiver of a copy has from {@code startKey} inclusive to {@code endKey} exclusive.
 *
 * @param salt the random first input of each hash
 */
public record RowDigests(byte[] startKey, byte[] endKey, long salt, List<Segment> segments) {
    /** The rows from {@code startKey} to the next segment, or to the end of the token if that comes first. */
    public record Segment(byte[] startKey, long hash) {}

    static void write(ByteWriter buffer, RowDigests digests) {
        buffer.writeBytes(digests.startKey).writeBytes(digests.endKey).writeLong(digests.salt);
        buffer.writeList(
                digests.segments,
                (output, segment) -> output.writeBytes(segment.startKey).writeLong(segment.hash));
    }

    static RowDigests readFrom(ByteReader buffer) {
        return new RowDigests(
                buffer.readBytes(),
                buffer.readBytes(),
                buffer.readLong(),
                buffer.readList(input -> new Segment(input.readBytes(), input.readLong())));
    }
}

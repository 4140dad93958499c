package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes all rows that the receiver of a copy has from {@code startKey} inclusive to {@code endKey} exclusive.
 *
 * @param salt the random first input of each hash
 * @param tokens the sorted tokens to which the interval is restricted, or null for all
 * @param acceptsBlocks whether the answer may be {@link io.rondo.protocol.row.RowBlocks}. There are no segments and no tokens then.
 */
public record RowDigests(
        byte[] startKey,
        byte[] endKey,
        long salt,
        List<Segment> segments,
        long @Nullable [] tokens,
        boolean acceptsBlocks) {
    private static final int ABSENT = 0;
    private static final int ALL_TOKENS = 1;

    /** This and the next are used only at the feature level of release 0.7.0. */
    private static final int LISTED_TOKENS = 2;

    private static final int BLOCKS = 3;

    /** The rows from {@code startKey} to the next segment, or to the end of the token if that comes first. */
    public record Segment(byte[] startKey, long hash) {}

    static void write(ByteWriter buffer, @Nullable RowDigests digests) {
        if (digests == null) {
            buffer.writeByte(ABSENT);
            return;
        }
        buffer.writeByte(digests.tokens != null ? LISTED_TOKENS : digests.acceptsBlocks ? BLOCKS : ALL_TOKENS);
        buffer.writeBytes(digests.startKey).writeBytes(digests.endKey).writeLong(digests.salt);
        buffer.writeList(
                digests.segments,
                (output, segment) -> output.writeBytes(segment.startKey).writeLong(segment.hash));
        if (digests.tokens != null) {
            buffer.writeLongs(digests.tokens);
        }
    }

    static @Nullable RowDigests readFrom(ByteReader buffer) {
        int format = buffer.readByte();
        return format == ABSENT
                ? null
                : new RowDigests(
                        buffer.readBytes(),
                        buffer.readBytes(),
                        buffer.readLong(),
                        buffer.readList(input -> new Segment(input.readBytes(), input.readLong())),
                        format == LISTED_TOKENS ? buffer.readLongs() : null,
                        format == BLOCKS);
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * The answer to the {@link Scrub} of the same interval, unless all is equal.
 *
 * @param isComparable false if the watermarks differ, so that most tokens were skipped
 * @param differences the sender's digests of the tokens that differ
 */
public record ScrubReply(byte[] startKey, byte[] endKey, boolean isComparable, List<Scrub.TokenDigest> differences)
        implements Message.Reply {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeBytes(startKey).writeBytes(endKey).writeBoolean(isComparable);
        buffer.writeList(differences, (output, digest) -> digest.writeTo(output));
    }

    static ScrubReply readFrom(ByteReader buffer) {
        return new ScrubReply(
                buffer.readBytes(),
                buffer.readBytes(),
                buffer.readBoolean(),
                buffer.readList(Scrub.TokenDigest::readFrom));
    }
}

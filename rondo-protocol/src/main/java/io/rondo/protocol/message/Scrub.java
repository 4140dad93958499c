package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Timestamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica to compare its rows in a key interval with the sender's.
 *
 * @param watermark the label of every token that {@code tokens} omits; those have no rows
 */
public record Scrub(int range, byte[] startKey, byte[] endKey, Bound watermark, List<TokenDigest> tokens)
        implements Message.ForRange {
    /**
     * The checksum of the rows of one token.
     *
     * @param label the token's frontier, or null if it changed during the read
     */
    public record TokenDigest(long token, @Nullable Timestamp label, long checksum) {
        void writeTo(ByteWriter buffer) {
            buffer.writeLong(token).writeNullable(label, TxnCodec::writeTimestamp);
            buffer.writeLong(checksum);
        }

        static TokenDigest readFrom(ByteReader buffer) {
            return new TokenDigest(buffer.readLong(), buffer.readNullable(TxnCodec::readTimestamp), buffer.readLong());
        }
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeInt(range).writeBytes(startKey);
        buffer.writeBytes(endKey);
        TxnCodec.writeBound(buffer, watermark);
        buffer.writeList(tokens, (output, element) -> element.writeTo(output));
    }

    static Scrub readFrom(ByteReader buffer) {
        return new Scrub(
                buffer.readInt(),
                buffer.readBytes(),
                buffer.readBytes(),
                TxnCodec.readBound(buffer),
                buffer.readList(TokenDigest::readFrom));
    }
}

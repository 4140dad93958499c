package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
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
        void writeTo(ByteBuf buffer) {
            Wire.writeNullable(buffer.writeLong(token), label, TxnCodec::writeTimestamp);
            buffer.writeLong(checksum);
        }

        static TokenDigest readFrom(ByteBuf buffer) {
            return new TokenDigest(
                    buffer.readLong(), Wire.readNullable(buffer, TxnCodec::readTimestamp), buffer.readLong());
        }
    }

    @Override
    public void writeTo(ByteBuf buffer) {
        Wire.writeBytes(buffer.writeInt(range), startKey);
        Wire.writeBytes(buffer, endKey);
        TxnCodec.writeBound(buffer, watermark);
        Wire.writeList(buffer, tokens, (output, element) -> element.writeTo(output));
    }

    static Scrub readFrom(ByteBuf buffer) {
        return new Scrub(
                buffer.readInt(),
                Wire.readBytes(buffer),
                Wire.readBytes(buffer),
                TxnCodec.readBound(buffer),
                Wire.readList(buffer, TokenDigest::readFrom));
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.TokenDependencies;
import java.util.List;

/**
 * Asks for the next part of a copy of a range.
 *
 * @param fromMicros how far the sender is complete, or {@link #NO_ROWS}
 * @param requiredMicros how far the source must be complete in order to have all that the sender ever applied
 * @param exceptions the sender's frontier on each exception of its watermark, which replaces {@code requiredMicros} there
 */
public record CatchUpRequest(
        int range,
        int epoch,
        long sessionId,
        int chunkIndex,
        long fromMicros,
        long requiredMicros,
        List<TokenDependencies> exceptions)
        implements Message.ForRange {
    public static final long NO_ROWS = -1;

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeInt(range);
        buffer.writeInt(epoch);
        buffer.writeLong(sessionId);
        buffer.writeInt(chunkIndex);
        buffer.writeLong(fromMicros);
        buffer.writeLong(requiredMicros);
        buffer.writeList(exceptions, TxnCodec::writeTokenDependencies);
    }

    static CatchUpRequest readFrom(ByteReader buffer) {
        return new CatchUpRequest(
                buffer.readInt(),
                buffer.readInt(),
                buffer.readLong(),
                buffer.readInt(),
                buffer.readLong(),
                buffer.readLong(),
                buffer.readList(TxnCodec::readTokenDependencies));
    }
}

package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;

/**
 * Asks for the next part of a copy of a range.
 *
 * @param fromMicros how far the sender is complete, or {@link #NO_ROWS}
 * @param requiredMicros how far the source must be complete in order to have all that the sender ever applied
 */
public record CatchUpRequest(int range, int epoch, long sessionId, int chunkIndex, long fromMicros, long requiredMicros)
        implements Message.ForRange {
    public static final long NO_ROWS = -1;

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeInt(range);
        buffer.writeInt(epoch);
        buffer.writeLong(sessionId);
        buffer.writeInt(chunkIndex);
        buffer.writeLong(fromMicros);
        buffer.writeLong(requiredMicros);
    }

    static CatchUpRequest readFrom(ByteBuf buffer) {
        return new CatchUpRequest(
                buffer.readInt(),
                buffer.readInt(),
                buffer.readLong(),
                buffer.readInt(),
                buffer.readLong(),
                buffer.readLong());
    }
}

package io.rondo.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A frame is the length of its payload, the payload's CRC32C, and the payload. Decodes frames to payloads. */
final class FrameCodec extends LengthFieldBasedFrameDecoder {
    static final int HEADER_BYTES = 2 * Integer.BYTES;
    static final int MAX_FRAME_BYTES = 256 << 20;

    FrameCodec() {
        super(MAX_FRAME_BYTES, 0, Integer.BYTES, Integer.BYTES, Integer.BYTES);
    }

    /** A buffer to which the caller appends a payload before it calls {@link #finishFrame}. */
    static ByteBuf startFrame(int expectedBytes) {
        return ByteBufAllocator.DEFAULT.ioBuffer(HEADER_BYTES + expectedBytes).writerIndex(HEADER_BYTES);
    }

    static ByteBuf finishFrame(ByteBuf frame) {
        return frame.setInt(0, frame.writerIndex() - HEADER_BYTES)
                .setInt(Integer.BYTES, computeChecksum(frame, HEADER_BYTES));
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
        ByteBuf frame = (ByteBuf) super.decode(context, input);
        if (frame != null && frame.readInt() != computeChecksum(frame, frame.readerIndex())) {
            frame.release();
            throw new CorruptedFrameException("a frame fails its checksum");
        }
        return frame;
    }

    private static int computeChecksum(ByteBuf buffer, int startIndex) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.internalNioBuffer(startIndex, buffer.writerIndex() - startIndex));
        return (int) checksum.getValue();
    }
}

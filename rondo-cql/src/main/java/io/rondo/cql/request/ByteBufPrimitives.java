package io.rondo.cql.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.datastax.oss.protocol.internal.PrimitiveCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.cql.plan.Execution;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** The native protocol's primitive values in Netty buffers. No length is trusted before it is checked. */
public final class ByteBufPrimitives implements PrimitiveCodec<ByteBuf> {
    public static final ByteBufPrimitives INSTANCE = new ByteBufPrimitives();

    private static final int NULL_LENGTH = -1;
    private static final int UNSET_LENGTH = -2;
    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private ByteBufPrimitives() {}

    /** Reads a value, null or {@link Execution#UNSET}. */
    public static byte @Nullable [] readValue(ByteBuf input) {
        int length = input.readInt();
        return switch (length) {
            case NULL_LENGTH -> null;
            case UNSET_LENGTH -> Execution.UNSET;
            default -> readArray(input, length);
        };
    }

    @Override
    public ByteBuf allocate(int size) {
        return Unpooled.buffer(size);
    }

    @Override
    public void release(ByteBuf buffer) {
        buffer.release();
    }

    @Override
    public int sizeOf(ByteBuf buffer) {
        return buffer.readableBytes();
    }

    @Override
    public ByteBuf concat(ByteBuf left, ByteBuf right) {
        return Unpooled.wrappedBuffer(left, right);
    }

    @Override
    public void markReaderIndex(ByteBuf input) {
        input.markReaderIndex();
    }

    @Override
    public void resetReaderIndex(ByteBuf input) {
        input.resetReaderIndex();
    }

    @Override
    public byte readByte(ByteBuf input) {
        return input.readByte();
    }

    @Override
    public int readInt(ByteBuf input) {
        return input.readInt();
    }

    @Override
    public int readInt(ByteBuf input, int offset) {
        return input.getInt(input.readerIndex() + offset);
    }

    @Override
    public InetAddress readInetAddr(ByteBuf input) {
        try {
            return InetAddress.getByAddress(readArray(input, input.readUnsignedByte()));
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException(e);
        }
    }

    @Override
    public long readLong(ByteBuf input) {
        return input.readLong();
    }

    @Override
    public int readUnsignedShort(ByteBuf input) {
        return input.readUnsignedShort();
    }

    @Override
    public @Nullable ByteBuffer readBytes(ByteBuf input) {
        byte[] value = readValue(input);
        return value == null ? null : ByteBuffer.wrap(value);
    }

    @Override
    public byte[] readShortBytes(ByteBuf input) {
        return readArray(input, input.readUnsignedShort());
    }

    @Override
    public String readString(ByteBuf input) {
        return readText(input, input.readUnsignedShort());
    }

    @Override
    public String readLongString(ByteBuf input) {
        return readText(input, input.readInt());
    }

    @Override
    public ByteBuf readRetainedSlice(ByteBuf input, int length) {
        return input.readRetainedSlice(length);
    }

    @Override
    public void updateCrc(ByteBuf input, CRC32 crc) {
        crc.update(input.nioBuffer());
    }

    @Override
    public void writeByte(byte value, ByteBuf output) {
        output.writeByte(value);
    }

    @Override
    public void writeInt(int value, ByteBuf output) {
        output.writeInt(value);
    }

    @Override
    public void writeInetAddr(InetAddress address, ByteBuf output) {
        byte[] bytes = address.getAddress();
        output.writeByte(bytes.length).writeBytes(bytes);
    }

    @Override
    public void writeLong(long value, ByteBuf output) {
        output.writeLong(value);
    }

    @Override
    public void writeUnsignedShort(int value, ByteBuf output) {
        output.writeShort(value);
    }

    @Override
    public void writeString(String text, ByteBuf output) {
        writeShortBytes(text.getBytes(UTF_8), output);
    }

    @Override
    public void writeLongString(String text, ByteBuf output) {
        writeBytes(text.getBytes(UTF_8), output);
    }

    @Override
    public void writeBytes(@Nullable ByteBuffer bytes, ByteBuf output) {
        if (bytes == null) {
            output.writeInt(NULL_LENGTH);
        } else {
            output.writeInt(bytes.remaining()).writeBytes(bytes.duplicate());
        }
    }

    @Override
    public void writeBytes(byte @Nullable [] bytes, ByteBuf output) {
        if (bytes == null) {
            output.writeInt(NULL_LENGTH);
        } else {
            output.writeInt(bytes.length).writeBytes(bytes);
        }
    }

    @Override
    public void writeShortBytes(byte[] bytes, ByteBuf output) {
        if (bytes.length > Character.MAX_VALUE) {
            throw new IllegalArgumentException("A string of " + bytes.length + " bytes does not fit a 16-bit length");
        }
        output.writeShort(bytes.length).writeBytes(bytes);
    }

    private static String readText(ByteBuf input, int length) {
        String text = new String(readArray(input, length), UTF_8);
        // Decoding has replaced any malformed input, but the text may also contain that character itself.
        if (text.indexOf(REPLACEMENT_CHARACTER) >= 0
                && !ByteBufUtil.isText(input, input.readerIndex() - length, length, UTF_8)) {
            throw new IllegalArgumentException("a string is not valid UTF-8");
        }
        return text;
    }

    private static byte[] readArray(ByteBuf input, int length) {
        checkLength(input, length);
        byte[] bytes = new byte[length];
        input.readBytes(bytes);
        return bytes;
    }

    private static void checkLength(ByteBuf input, int length) {
        if (length < 0 || length > input.readableBytes()) {
            throw new IllegalArgumentException(
                    "length " + length + " does not fit the remaining " + input.readableBytes() + " bytes");
        }
    }
}

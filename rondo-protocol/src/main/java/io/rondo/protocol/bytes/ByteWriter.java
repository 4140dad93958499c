package io.rondo.protocol.bytes;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends big-endian numbers, varints, arrays and lists to a growing array. Its methods are small enough to be inlined, unlike
 * those of a {@link ByteBuf}. See journal/flat-engine.md.
 */
public final class ByteWriter {
    private static final int INITIAL_CAPACITY = 256;
    private static final int MAX_RETAINED_CAPACITY = 512 << 10;

    private byte[] bytes = new byte[INITIAL_CAPACITY];
    private int length;

    public int getLength() {
        return length;
    }

    /** Empties this writer, and releases an array of more than 512 KiB. */
    public ByteWriter clear() {
        length = 0;
        if (bytes.length > MAX_RETAINED_CAPACITY) {
            bytes = new byte[INITIAL_CAPACITY];
        }
        return this;
    }

    public ByteWriter writeByte(int value) {
        int offset = reserveBytes(1);
        bytes[offset] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeInt(int value) {
        int offset = reserveBytes(Integer.BYTES);
        ByteReader.INT.set(bytes, offset, value);
        return this;
    }

    public ByteWriter writeLong(long value) {
        int offset = reserveBytes(Long.BYTES);
        ByteReader.LONG.set(bytes, offset, value);
        return this;
    }

    /** Writes {@code value} as an unsigned LEB128 number. */
    public ByteWriter writeVarint(long value) {
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            writeByte((int) rest | 0x80);
        }
        return writeByte((int) rest);
    }

    public ByteWriter writeRaw(byte[] source, int sourceOffset, int byteCount) {
        int offset = reserveBytes(byteCount);
        System.arraycopy(source, sourceOffset, bytes, offset, byteCount);
        return this;
    }

    /** Writes the length of {@code source}, and then its bytes. */
    public ByteWriter writeBytes(byte[] source) {
        return writeVarint(source.length).writeRaw(source, 0, source.length);
    }

    public ByteWriter writeLongs(long[] values) {
        writeVarint(values.length);
        for (long value : values) {
            writeLong(value);
        }
        return this;
    }

    public ByteWriter writeByteArrays(List<byte[]> arrays) {
        int count = arrays.size();
        writeVarint(count);
        for (int index = 0; index < count; index++) {
            writeBytes(arrays.get(index));
        }
        return this;
    }

    /** Costs two virtual calls for each element, so the messages of the fast path have their own loops. */
    public <T> ByteWriter writeList(List<T> list, BiConsumer<ByteWriter, T> elementWriter) {
        writeVarint(list.size());
        for (int index = 0; index < list.size(); index++) {
            elementWriter.accept(this, list.get(index));
        }
        return this;
    }

    public <T> ByteWriter writeNullable(@Nullable T value, BiConsumer<ByteWriter, T> valueWriter) {
        writeBoolean(value != null);
        if (value != null) {
            valueWriter.accept(this, value);
        }
        return this;
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, length);
    }

    /** A reader of the bytes so far, which is valid until {@link #clear}. */
    public ByteReader toReader() {
        return new ByteReader(bytes, length);
    }

    /** Appends the readable bytes of {@code source}, and consumes them. */
    public ByteWriter copyFrom(ByteBuf source) {
        int byteCount = source.readableBytes();
        int offset = reserveBytes(byteCount);
        source.readBytes(bytes, offset, byteCount);
        return this;
    }

    public void copyTo(ByteBuf target) {
        target.writeBytes(bytes, 0, length);
    }

    /** Returns the offset of {@code byteCount} further bytes. It may replace the array. */
    private int reserveBytes(int byteCount) {
        int offset = length;
        length += byteCount;
        if (length > bytes.length) {
            growArray();
        }
        return offset;
    }

    private void growArray() {
        bytes = ByteArrays.grow(bytes, length);
    }
}

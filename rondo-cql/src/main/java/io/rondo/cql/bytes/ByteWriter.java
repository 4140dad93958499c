package io.rondo.cql.bytes;

import static io.rondo.cql.CqlException.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Appends big-endian numbers, varints and byte strings to a growing array. */
public final class ByteWriter {
    /** Above every limit on requests and results. It stops an expression that multiplies a large value. */
    private static final int MAX_LENGTH = 64 << 20;

    private static final int MAX_RETAINED_CAPACITY = 256 << 10;
    private static final int CAPACITY_AFTER_RELEASE = 256;

    private static final ThreadCache<ByteWriter> SCRATCH =
            new ThreadCache<>(() -> new ByteWriter(CAPACITY_AFTER_RELEASE));

    private byte[] buffer;
    private int length;

    public ByteWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    /** An empty, reusable writer for bytes of unknown length. Finish with {@link #releaseToArray}. */
    public static ByteWriter takeScratch() {
        return SCRATCH.take();
    }

    /** Empties the writer for reuse, and releases a large buffer. Overwrites the results of {@link #toArray}. */
    public void clear() {
        length = 0;
        if (buffer.length > MAX_RETAINED_CAPACITY) {
            buffer = new byte[CAPACITY_AFTER_RELEASE];
        }
    }

    public int getLength() {
        return length;
    }

    public ByteWriter writeByte(int value) {
        reserve(1);
        buffer[length++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    /** Writes the lowest {@code byteCount} bytes of {@code value}. */
    public ByteWriter writeFixed(long value, int byteCount) {
        reserve(byteCount);
        for (int shift = (byteCount - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            buffer[length++] = (byte) (value >>> shift);
        }
        return this;
    }

    public ByteWriter writeInt(int value) {
        reserve(Integer.BYTES);
        ByteReader.INT.set(buffer, length, value);
        length += Integer.BYTES;
        return this;
    }

    public ByteWriter writeLong(long value) {
        reserve(Long.BYTES);
        ByteReader.LONG.set(buffer, length, value);
        length += Long.BYTES;
        return this;
    }

    /** Writes {@code value} as an unsigned LEB128 number. */
    public ByteWriter writeVarint(long value) {
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            writeByte((int) remaining | 0x80);
            remaining >>>= 7;
        }
        return writeByte((int) remaining);
    }

    public ByteWriter writeRaw(byte[] bytes) {
        return writeRaw(bytes, 0, bytes.length);
    }

    public ByteWriter writeRaw(ByteView view) {
        view.writeTo(this);
        return this;
    }

    public ByteWriter writeRaw(ByteWriter other) {
        return writeRaw(other.buffer, 0, other.length);
    }

    public ByteWriter writeRaw(byte[] bytes, int offset, int byteCount) {
        reserve(byteCount);
        System.arraycopy(bytes, offset, buffer, length, byteCount);
        length += byteCount;
        return this;
    }

    public ByteWriter writeBytes(ByteView view) {
        return writeVarint(view.getLength()).writeRaw(view);
    }

    public ByteWriter writeBytes(byte[] bytes) {
        return writeVarint(bytes.length).writeRaw(bytes);
    }

    public ByteWriter writeString(String text) {
        return writeBytes(text.getBytes(UTF_8));
    }

    public ByteWriter writeNullableBytes(byte @Nullable [] bytes) {
        return bytes == null ? writeByte(0) : writeVarint(bytes.length + 1L).writeRaw(bytes);
    }

    public ByteWriter writeNullableView(@Nullable ByteView view) {
        return view == null ? writeByte(0) : writeVarint(view.getLength() + 1L).writeRaw(view);
    }

    public <T> ByteWriter writeList(List<T> elements, BiConsumer<T, ByteWriter> elementWriter) {
        writeVarint(elements.size());
        for (int index = 0; index < elements.size(); index++) {
            elementWriter.accept(elements.get(index), this);
        }
        return this;
    }

    /** Complements every byte from {@code offset} on, which reverses the order of a prefix-free encoding. */
    public void invertFrom(int offset) {
        for (int index = offset; index < length; index++) {
            buffer[index] = (byte) ~buffer[index];
        }
    }

    /** The bytes written. The result may be the internal array, which later appends leave unchanged. */
    public byte[] toArray() {
        return length == buffer.length ? buffer : Arrays.copyOf(buffer, length);
    }

    /** Returns the bytes written, and gives up this writer for {@link #takeScratch}. */
    public byte[] releaseToArray() {
        byte[] bytes = buffer.length > MAX_RETAINED_CAPACITY ? toArray() : Arrays.copyOf(buffer, length);
        clear();
        SCRATCH.release(this);
        return bytes;
    }

    public void copyTo(ByteBuf output) {
        output.writeBytes(buffer, 0, length);
    }

    private void reserve(int byteCount) {
        if (length + byteCount > buffer.length) {
            grow(length + byteCount);
        }
    }

    private void grow(int minCapacity) {
        if (minCapacity > MAX_LENGTH) {
            throw invalid("A value or request exceeds the limit of " + MAX_LENGTH + " bytes");
        }
        buffer = Arrays.copyOf(buffer, Math.clamp(2L * buffer.length, minCapacity, MAX_LENGTH));
    }
}

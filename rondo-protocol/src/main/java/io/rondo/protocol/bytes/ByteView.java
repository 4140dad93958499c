package io.rondo.protocol.bytes;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Part of an array that nobody modifies. The owner of a view may point it at other bytes, so keep only {@link #toArray}. */
public final class ByteView {
    private static final byte[] NO_BYTES = new byte[0];

    private byte[] array = NO_BYTES;
    private int offset;
    private int length;

    public static ByteView of(byte[] array) {
        return new ByteView().set(array);
    }

    public static @Nullable ByteView ofNullable(byte @Nullable [] array) {
        return array == null ? null : of(array);
    }

    public static byte @Nullable [] toNullableArray(@Nullable ByteView view) {
        return view == null ? null : view.toArray();
    }

    public ByteView set(byte[] newArray) {
        return set(newArray, 0, newArray.length);
    }

    public ByteView set(ByteView other) {
        return set(other.array, other.offset, other.length);
    }

    ByteView set(byte[] newArray, int newOffset, int newLength) {
        array = newArray;
        offset = newOffset;
        length = newLength;
        return this;
    }

    /** Releases the array. */
    public void clear() {
        set(NO_BYTES, 0, 0);
    }

    public int getLength() {
        return length;
    }

    /** Reads a signed integer of 1 to 8 bytes. */
    public long toLong() {
        return ByteReader.getFixed(array, offset, length);
    }

    /** The big-endian int at {@code start} of this view. */
    public int getInt(int start) {
        return (int) ByteReader.INT.get(array, offset + Objects.checkFromIndexSize(start, Integer.BYTES, length));
    }

    /** A new view of {@code byteCount} bytes from {@code start} of this one. */
    public ByteView createSlice(int start, int byteCount) {
        return new ByteView().set(array, offset + Objects.checkFromIndexSize(start, byteCount, length), byteCount);
    }

    public int compareUnsigned(ByteView other) {
        return Arrays.compareUnsigned(
                array, offset, offset + length, other.array, other.offset, other.offset + other.length);
    }

    /** The array itself if the view covers all of it, and otherwise a copy. */
    public byte[] toArray() {
        return length == array.length ? array : Arrays.copyOfRange(array, offset, offset + length);
    }

    void writeTo(ByteWriter writer) {
        writer.writeRaw(array, offset, length);
    }
}

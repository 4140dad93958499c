package io.rondo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * Iterates over a block of keys and values. The key of a row ends with {@code type:1 sequence:7}.
 *
 * <pre>entry = sharedLength:varint suffixLength:varint valueLength:varint keySuffix value</pre>
 */
final class DataCursor extends BlockCursor {
    static final byte DELETION_TYPE = 0;
    static final byte VALUE_TYPE = 1;

    private int valueLength;

    private DataCursor(MemorySegment block, int keyTrailerLength) throws UnreadableTableException {
        super(block, keyTrailerLength);
    }

    /** For a block of rows or of range tombstones. */
    static DataCursor ofRows(MemorySegment block) throws UnreadableTableException {
        return new DataCursor(block, Long.BYTES);
    }

    /** For a block whose keys are the names of properties or of other blocks. */
    static DataCursor ofNames(MemorySegment block) throws UnreadableTableException {
        return new DataCursor(block, 0);
    }

    @Override
    void readEntry() {
        int sharedLength = (int) readVarint();
        int suffixLength = (int) readVarint();
        valueLength = (int) readVarint();
        readKey(sharedLength, suffixLength);
        position += valueLength;
    }

    boolean isDeletion() throws UnreadableTableException {
        byte type = getFirstTrailerByte();
        if (type != DELETION_TYPE && type != VALUE_TYPE) {
            throw new UnreadableTableException("unsupported entry type " + type);
        }
        return type == DELETION_TYPE;
    }

    int getValueLength() {
        return valueLength;
    }

    MemorySegment getValueView() {
        return bytes.asSlice(position - valueLength, valueLength);
    }

    /** Sets the position and limit of {@code blockView}, a view of the whole block, to the value. */
    ByteBuffer selectValue(ByteBuffer blockView) {
        return blockView.limit(position).position(position - valueLength);
    }

    byte[] getValue() {
        byte[] value = new byte[valueLength];
        MemorySegment.copy(bytes, JAVA_BYTE, position - valueLength, value, 0, valueLength);
        return value;
    }
}

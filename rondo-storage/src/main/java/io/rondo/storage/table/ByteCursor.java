package io.rondo.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** A position in a part of a table file. */
sealed class ByteCursor permits BlockCursor {
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    final MemorySegment bytes;
    int position;

    ByteCursor(MemorySegment bytes) {
        this.bytes = bytes;
    }

    final long readVarint() {
        byte nextByte = bytes.get(JAVA_BYTE, position++);
        long value = nextByte & 0x7F;
        for (int shift = 7; nextByte < 0; shift += 7) {
            nextByte = bytes.get(JAVA_BYTE, position++);
            value |= (nextByte & 0x7FL) << shift;
        }
        return value;
    }
}

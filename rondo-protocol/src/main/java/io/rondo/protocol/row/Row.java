package io.rondo.protocol.row;

import java.util.List;

/** A key and its value. Nobody modifies either array. */
public record Row(byte[] key, byte[] value) {
    /** The length of all keys and values. */
    public static long countBytes(List<Row> rows) {
        long byteCount = 0;
        for (int index = 0; index < rows.size(); index++) {
            byteCount += rows.get(index).key.length + rows.get(index).value.length;
        }
        return byteCount;
    }
}

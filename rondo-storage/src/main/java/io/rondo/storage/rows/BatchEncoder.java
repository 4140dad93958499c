package io.rondo.storage.rows;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.codec.Wire;
import org.rocksdb.WriteBatch;

/**
 * Builds a RocksDB write batch in its serialized form, so that the batch crosses JNI once and not once for each key.
 * That form is also the record format of RocksDB's log files, and so is stable between releases.
 */
final class BatchEncoder {
    private static final int COUNT_OFFSET = Long.BYTES;
    private static final int HEADER_BYTES = COUNT_OFFSET + Integer.BYTES;
    private static final int TYPE_DELETE = 0x0;
    private static final int TYPE_PUT = 0x1;
    private static final int TYPE_DELETE_RANGE = 0xF;

    private final ByteBuf buffer = Unpooled.buffer().writeZero(HEADER_BYTES);
    private int recordCount;

    void put(byte[] key, byte[] value) {
        addRecord(TYPE_PUT, key);
        Wire.writeBytes(buffer, value);
    }

    void delete(byte[] key) {
        addRecord(TYPE_DELETE, key);
    }

    void deleteRange(byte[] start, byte[] end) {
        addRecord(TYPE_DELETE_RANGE, start);
        Wire.writeBytes(buffer, end);
    }

    /** Returns the batch, which the caller must close, and starts a new one. */
    WriteBatch build() {
        WriteBatch batch = new WriteBatch(ByteBufUtil.getBytes(buffer.setIntLE(COUNT_OFFSET, recordCount)));
        buffer.writerIndex(HEADER_BYTES);
        recordCount = 0;
        return batch;
    }

    private void addRecord(int type, byte[] key) {
        recordCount++;
        buffer.writeByte(type);
        Wire.writeBytes(buffer, key);
    }
}

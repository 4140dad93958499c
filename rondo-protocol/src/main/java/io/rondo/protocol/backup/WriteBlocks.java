package io.rondo.protocol.backup;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.row.Write;
import java.util.List;

/** Encodes a list of writes as it travels in a backup or a restore, and as a backup stores it. */
public final class WriteBlocks {
    private WriteBlocks() {}

    public static byte[] encode(List<Write> writes) {
        return new ByteWriter().writeList(writes, RowCodec::writeWrite).toArray();
    }

    public static List<Write> decode(byte[] block) {
        return new ByteReader(block).readList(RowCodec::readWrite);
    }
}

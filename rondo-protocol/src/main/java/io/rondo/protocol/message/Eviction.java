package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.TxnRef;
import java.util.List;

/**
 * Tells a replica that the watermark has passed what a current one has evicted.
 *
 * @param retained of the transactions proposed below {@code watermark}, all that commit at or above it
 */
public record Eviction(int range, int epoch, Bound watermark, List<TxnRef> retained) implements Message.ForRange {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeInt(range).writeInt(epoch);
        TxnCodec.writeBound(buffer, watermark);
        buffer.writeList(retained, TxnCodec::writeRef);
    }

    static Eviction readFrom(ByteReader buffer) {
        return new Eviction(
                buffer.readInt(), buffer.readInt(), TxnCodec.readBound(buffer), buffer.readList(TxnCodec::readRef));
    }
}

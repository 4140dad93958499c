package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.TokenDependencies;
import java.util.List;

/** The answer to {@link Probe}. It omits tokens with no transaction in memory. */
public record ProbeReply(long readId, List<TokenDependencies> dependencies, Bound watermark, long completeMicros)
        implements Message.Reply {

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(readId);
        buffer.writeVarint(dependencies.size());
        for (int index = 0; index < dependencies.size(); index++) {
            TxnCodec.writeTokenDependencies(buffer, dependencies.get(index));
        }
        TxnCodec.writeBound(buffer, watermark);
        buffer.writeLong(completeMicros);
    }

    static ProbeReply readFrom(ByteReader buffer) {
        return new ProbeReply(
                buffer.readLong(),
                buffer.readList(TxnCodec::readTokenDependencies),
                TxnCodec.readBound(buffer),
                buffer.readLong());
    }
}

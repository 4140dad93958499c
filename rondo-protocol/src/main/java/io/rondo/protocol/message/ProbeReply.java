package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.TokenDependencies;
import java.util.List;

/** The answer to {@link Probe}. It omits tokens with no transaction in memory. */
public record ProbeReply(long readId, List<TokenDependencies> dependencies, Bound watermark, long completeMicros)
        implements Message.Reply {

    @Override
    public void writeTo(ByteBuf buffer) {
        buffer.writeLong(readId);
        Wire.writeList(buffer, dependencies, TxnCodec::writeTokenDependencies);
        TxnCodec.writeBound(buffer, watermark);
        buffer.writeLong(completeMicros);
    }

    static ProbeReply readFrom(ByteBuf buffer) {
        return new ProbeReply(
                buffer.readLong(),
                Wire.readList(buffer, TxnCodec::readTokenDependencies),
                TxnCodec.readBound(buffer),
                buffer.readLong());
    }
}

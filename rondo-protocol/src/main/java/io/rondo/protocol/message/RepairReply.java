package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.txn.Frontiers;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@link RepairRequest}.
 *
 * @param page null if the sender cannot serve the request
 * @param applied at least all that {@code page} includes
 */
public record RepairReply(long requestId, @Nullable Page page, Frontiers applied) implements Message.Reply {

    @Override
    public void writeTo(ByteBuf buffer) {
        Wire.writeNullable(buffer.writeLong(requestId), page, RowCodec::writePage);
        TxnCodec.writeFrontiers(buffer, applied);
    }

    static RepairReply readFrom(ByteBuf buffer) {
        return new RepairReply(
                buffer.readLong(), Wire.readNullable(buffer, RowCodec::readPage), TxnCodec.readFrontiers(buffer));
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.codec.TxnCodec;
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
    public void writeTo(ByteWriter buffer) {
        buffer.writeLong(requestId).writeNullable(page, RowCodec::writePage);
        TxnCodec.writeFrontiers(buffer, applied);
    }

    static RepairReply readFrom(ByteReader buffer) {
        return new RepairReply(
                buffer.readLong(), buffer.readNullable(RowCodec::readPage), TxnCodec.readFrontiers(buffer));
    }
}

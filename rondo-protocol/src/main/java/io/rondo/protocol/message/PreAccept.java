package io.rondo.protocol.message;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;

/**
 * Asks for a vote on the proposed timestamp.
 *
 * @param readerNodeIds for each token, the replica that also sends its {@link Rows}, or 0
 * @param schemaVersion the lowest schema version of the commands
 */
public record PreAccept(Definition definition, long[] readerNodeIds, long schemaVersion)
        implements Message.ForTransaction, Message.Request {
    @Override
    public TxnId id() {
        return definition.id();
    }

    @Override
    public long[] tokens() {
        return definition.tokens();
    }

    @Override
    public void writeTo(ByteBuf buffer) {
        TxnCodec.writeDefinition(buffer, definition);
        Wire.writeLongs(buffer, readerNodeIds);
        buffer.writeLong(schemaVersion);
    }

    static PreAccept readFrom(ByteBuf buffer) {
        return new PreAccept(TxnCodec.readDefinition(buffer), Wire.readLongs(buffer), buffer.readLong());
    }
}

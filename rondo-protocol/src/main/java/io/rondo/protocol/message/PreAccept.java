package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;

/**
 * Asks for a vote on the proposed timestamp.
 *
 * @param readerNodeIds for each token, the replica that also sends its {@link Rows}, or 0
 * @param schemaVersion the lowest schema version of the commands
 * @param mayYield whether a replica should refuse the command if a token is contended. Requires the feature level of release 0.8.0.
 */
public record PreAccept(Definition definition, long[] readerNodeIds, long schemaVersion, boolean mayYield)
        implements Message.Sliceable, Message.Request {
    public PreAccept(Definition definition, long[] readerNodeIds, long schemaVersion) {
        this(definition, readerNodeIds, schemaVersion, false);
    }

    @Override
    public TxnId id() {
        return definition.id();
    }

    @Override
    public long[] tokens() {
        return definition.tokens();
    }

    /** A transaction over several tokens also reserves a credit for its {@link StoreOutcome}, since its vote is less than half of its cost. */
    @Override
    public int getCreditCount() {
        return tokens().length > 1 ? 2 : 1;
    }

    @Override
    public PreAccept select(int[] indexes) {
        return new PreAccept(definition.select(indexes), new long[0], schemaVersion, mayYield);
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeDefinition(buffer, definition);
        buffer.writeLongs(readerNodeIds);
        buffer.writeLong(mayYield ? schemaVersion | Long.MIN_VALUE : schemaVersion);
    }

    static PreAccept readFrom(ByteReader buffer) {
        Definition definition = TxnCodec.readDefinition(buffer);
        long[] readerNodeIds = buffer.readLongs();
        long versionAndFlag = buffer.readLong();
        return new PreAccept(definition, readerNodeIds, versionAndFlag & Long.MAX_VALUE, versionAndFlag < 0);
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The decision to commit at {@code micros}, with the dependencies of each token. If the definition has an anchor, it only orders the
 * transaction: that commits at {@code micros} or becomes invalid.
 */
public record Commit(Definition definition, long micros, List<Dependencies> dependencies) implements Message.Sliceable {
    @Override
    public TxnId id() {
        return definition.id();
    }

    @Override
    public long[] tokens() {
        return definition.tokens();
    }

    public Timestamp getTimestamp() {
        return id().toTimestamp(micros);
    }

    @Override
    public Commit select(int[] indexes) {
        return new Commit(
                definition.select(indexes),
                micros,
                IntStream.of(definition.addAnchorIndex(indexes))
                        .mapToObj(dependencies::get)
                        .toList());
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeDefinition(buffer, definition);
        buffer.writeLong(micros);
        buffer.writeList(dependencies, TxnCodec::writeDependencies);
    }

    static Commit readFrom(ByteReader buffer) {
        return new Commit(
                TxnCodec.readDefinition(buffer), buffer.readLong(), buffer.readList(TxnCodec::readDependencies));
    }
}

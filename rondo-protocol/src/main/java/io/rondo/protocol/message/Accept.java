package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.TxnId;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Proposes a decision. Only an invalidation may lack the definition. */
public record Accept(
        TxnId id, long[] tokens, Acceptance value, @Nullable Definition definition)
        implements Message.Sliceable, Message.Request {

    @Override
    public Accept select(int[] indexes) {
        long[] selected = selectTokens(indexes);
        return new Accept(
                id,
                selected,
                value,
                definition == null
                        ? null
                        : definition.select(LongStream.of(selected)
                                .mapToInt(definition::indexOf)
                                .toArray()));
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeId(buffer, id);
        buffer.writeLongs(tokens);
        TxnCodec.writeAcceptance(buffer, value);
        buffer.writeNullable(definition, TxnCodec::writeDefinition);
    }

    static Accept readFrom(ByteReader buffer) {
        return new Accept(
                TxnCodec.readId(buffer),
                buffer.readLongs(),
                TxnCodec.readAcceptance(buffer),
                buffer.readNullable(TxnCodec::readDefinition));
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.txn.Definition;

/** The answer to {@link DefinitionQuery}. */
public record DefinitionCopy(Definition definition) implements Message.Reply {
    @Override
    public void writeTo(ByteWriter buffer) {
        TxnCodec.writeDefinition(buffer, definition);
    }

    static DefinitionCopy readFrom(ByteReader buffer) {
        return new DefinitionCopy(TxnCodec.readDefinition(buffer));
    }
}

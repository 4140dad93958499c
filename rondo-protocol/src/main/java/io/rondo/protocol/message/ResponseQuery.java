package io.rondo.protocol.message;

import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** Asks the node of {@code origin} about a response to its client. {@code range} only selects the event loop. */
public record ResponseQuery(int range, long queryId, WriteOrigin origin) implements Message {
    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeVarint(range).writeVarint(queryId);
        buffer.writeVarint(origin.nodeId()).writeVarint(origin.incarnation());
        buffer.writeLong(origin.connectionId()).writeLong(origin.timestamp());
    }

    static ResponseQuery readFrom(ByteReader buffer) {
        return new ResponseQuery(
                buffer.readVarint(),
                buffer.readVarlong(),
                new WriteOrigin(buffer.readVarint(), buffer.readVarint(), buffer.readLong(), buffer.readLong()));
    }
}

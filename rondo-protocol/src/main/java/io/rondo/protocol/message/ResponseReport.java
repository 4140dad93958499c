package io.rondo.protocol.message;

import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** The answer to a {@link ResponseQuery}. */
public record ResponseReport(long queryId, ResponseStatus status) implements Message.Reply {
    private static final ResponseStatus[] STATUSES = ResponseStatus.values();

    @Override
    public void writeTo(ByteWriter buffer) {
        buffer.writeVarint(queryId).writeByte(status.ordinal());
    }

    static ResponseReport readFrom(ByteReader buffer) {
        return new ResponseReport(buffer.readVarlong(), STATUSES[buffer.readByte()]);
    }
}

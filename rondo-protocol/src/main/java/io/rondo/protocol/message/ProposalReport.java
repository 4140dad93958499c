package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** The answer to {@code query}. */
public record ProposalReport(ProposalQuery query, ProposalStatus status) implements Message.Reply {
    private static final ProposalStatus[] STATUSES = ProposalStatus.values();

    @Override
    public void writeTo(ByteWriter buffer) {
        query.writeTo(buffer);
        buffer.writeByte(status.ordinal());
    }

    static ProposalReport readFrom(ByteReader buffer) {
        return new ProposalReport(ProposalQuery.readFrom(buffer), STATUSES[buffer.readByte()]);
    }
}

package io.rondo.protocol.message;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.RowCodec;
import io.rondo.protocol.row.Span;

/**
 * A {@link Probe} that the receiver may answer with a {@link ForwardedResult} for {@code span} instead.
 *
 * @param senderReply the sender's own reply to {@code probe}, which counts toward the receiver's majority
 */
public record DelegatedRead(Probe probe, ProbeReply senderReply, Span span)
        implements Message.ForTokens, Message.Request {

    /** More rows would cost the network more than they save the disk. */
    public static final int MAX_RESULT_BYTES = 64 << 10;

    @Override
    public long[] tokens() {
        return probe.tokens();
    }

    @Override
    public void writeTo(ByteWriter buffer) {
        probe.writeTo(buffer);
        senderReply.writeTo(buffer);
        RowCodec.writeSpan(buffer, span);
    }

    static DelegatedRead readFrom(ByteReader buffer) {
        return new DelegatedRead(Probe.readFrom(buffer), ProbeReply.readFrom(buffer), RowCodec.readSpan(buffer));
    }
}

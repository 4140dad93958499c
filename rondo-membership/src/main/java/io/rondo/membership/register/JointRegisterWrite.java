package io.rondo.membership.register;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.stream.Stream;

/** The compare-and-set of two registers, of which both or neither apply. */
record JointRegisterWrite(RegisterWrite first, RegisterWrite second) implements Command {
    static final byte TAG = (byte) 0xF2;

    static JointRegisterWrite readFrom(ByteBuf buffer) {
        return new JointRegisterWrite(RegisterWrite.readFrom(buffer), RegisterWrite.readFrom(buffer));
    }

    @Override
    public long[] getTokens() {
        return first.getTokens();
    }

    @Override
    public List<Span> getReads() {
        return Stream.concat(first.getReads().stream(), second.getReads().stream())
                .toList();
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        boolean isApplicable = first.isApplicable(workspace) && second.isApplicable(workspace);
        if (isApplicable) {
            first.storeRevision(workspace);
            second.storeRevision(workspace);
        }
        return RegisterWrite.encodeResult(isApplicable);
    }

    @Override
    public byte[] encode() {
        return RegisterWrite.encodeCommand(TAG, buffer -> {
            first.writeTo(buffer);
            second.writeTo(buffer);
        });
    }
}

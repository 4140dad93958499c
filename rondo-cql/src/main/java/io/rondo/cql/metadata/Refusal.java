package io.rondo.cql.metadata;

import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.bytes.ByteReader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Why a statement with a {@link WriteStamp} has not run. It is the first byte of a result, which no other result starts with. */
public enum Refusal {
    /** A write with the same timestamp has run. */
    DUPLICATE,
    /** An equal write that the driver sent later has run. */
    SUPERSEDED,
    /** An equal write that the driver sent earlier has run, and the driver may not have its response. */
    UNANSWERED,
    /** An equal write that the driver sent earlier was answered, so the driver may no longer wait for this one. */
    POSSIBLY_ABANDONED,
    /** The decision needs the status of the earlier response. The result continues with the origin of that write. */
    UNCHECKED_RESPONSE,
    /** The decision needs a command that reads the deleted spans. */
    UNREAD_DELETIONS;

    private static final int FIRST_TAG = 0x60;
    private static final Refusal[] VALUES = values();

    public static @Nullable Refusal findIn(byte[] result) {
        int index = result[0] - FIRST_TAG;
        return index >= 0 && index < VALUES.length ? VALUES[index] : null;
    }

    public static WriteOrigin readOrigin(byte[] result) {
        ByteReader reader = new ByteReader(result);
        reader.readByte();
        return WriteStamp.readOrigin(reader);
    }

    /** The result of a prepared write whose condition failed at an {@link #UNCHECKED_RESPONSE}, otherwise null. */
    public static byte @Nullable [] readFailedResult(byte[] result) {
        ByteReader reader = new ByteReader(result);
        reader.readByte();
        WriteStamp.readOrigin(reader);
        return reader.readNullableBytes();
    }

    public byte[] encode(WriteOrigin earlierOrigin) {
        return encode(earlierOrigin, null, 0);
    }

    /** The write has taken {@code delayMicros} longer from its driver to its commit than that of {@code earlierOrigin}. */
    public byte[] encode(WriteOrigin earlierOrigin, byte @Nullable [] failedResult, long delayMicros) {
        return Writers.releaseToArray(
                WriteStamp.writeOrigin(Writers.takeScratch().writeByte(FIRST_TAG + ordinal()), earlierOrigin)
                        .writeNullableBytes(failedResult)
                        .writeLong(delayMicros));
    }

    public static long readDelayMicros(byte[] result) {
        return ByteBuffer.wrap(result).getLong(result.length - Long.BYTES);
    }
}

package io.rondo.cql.metadata;

import io.rondo.cql.StoredValue.Effect;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last group of one client's equal statements on the schema or the roles. The statements of a group are conditional on the same
 * version of their register, so at most one of them applies.
 *
 * @param version the highest version of the register that such a statement has reported
 * @param effect that of the group at {@code version}, or null if no statement can join it
 * @param startMicros the commit timestamp before which the group does not write
 * @param answeredMicros the commit timestamp at which all of {@code origins} were first known to be answered, or 0
 * @param origins of the statements that may succeed, or have
 * @param retryNodeIds the coordinators that have requested a resend since all of {@code origins} were answered
 */
record StatementGroup(
        long version,
        @Nullable Effect effect,
        long startMicros,
        long answeredMicros,
        List<WriteOrigin> origins,
        List<Integer> retryNodeIds) {
    static final StatementGroup ABSENT = new StatementGroup(0, null, 0, 0, List.of(), List.of());

    private static final int MAX_ORIGIN_COUNT = 64;

    static StatementGroup read(ByteReader reader) {
        return new StatementGroup(
                reader.readLong(),
                reader.readNullable(StatementGroup::readEffect),
                reader.readLong(),
                reader.readLong(),
                reader.readList(WriteStamp::readOrigin),
                reader.readList(ByteReader::readInt));
    }

    static Effect readEffect(ByteReader reader) {
        return Effect.values()[reader.readByte()];
    }

    ByteWriter write(ByteWriter writer) {
        return writer.writeLong(version)
                .writeNullable(effect, (target, value) -> target.writeByte(value.ordinal()))
                .writeLong(startMicros)
                .writeLong(answeredMicros)
                .writeList(origins, WriteStamp::writeOrigin)
                .writeList(retryNodeIds, ByteWriter::writeInt);
    }

    /** Withdraws the right to retry, because the driver may get the response of {@code origin} first. */
    StatementGroup addOrigin(WriteOrigin origin, long newVersion, @Nullable Effect newEffect) {
        List<WriteOrigin> newOrigins = Stream.concat(Stream.of(origin), origins.stream())
                .distinct()
                .limit(MAX_ORIGIN_COUNT)
                .toList();
        return new StatementGroup(newVersion, newEffect, startMicros, 0, newOrigins, List.of());
    }

    StatementGroup withOrigins(List<WriteOrigin> newOrigins) {
        return new StatementGroup(version, effect, startMicros, answeredMicros, newOrigins, retryNodeIds);
    }

    StatementGroup recordAnswered(long timestampMicros) {
        return answeredMicros == 0
                ? new StatementGroup(version, effect, startMicros, timestampMicros, origins, retryNodeIds)
                : this;
    }

    /** Lets the next statement through {@code nodeId} start a group. None can join this one any more. */
    StatementGroup permitRetry(int nodeId, long newVersion) {
        List<Integer> nodeIds = Stream.concat(Stream.of(nodeId), retryNodeIds.stream())
                .distinct()
                .toList();
        return new StatementGroup(newVersion, null, startMicros, answeredMicros, origins, nodeIds);
    }
}

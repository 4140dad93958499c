package io.rondo.cql.command;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.bytes.ByteReader;

/**
 * The commands of the releases before 0.6.0. No node submits them, but an old journal can hold undecided ones, which must execute
 * as they did in their release.
 */
final class RetiredCommands {
    /** Has no limits on its work, and no digest in its fingerprint. */
    static final int WRITE = 1;

    static final int STATUS = 3;
    static final int UNRECORDED_RECLAIM = 4;

    /** Also lowers the write times of cells without a TTL. */
    static final int RECLAIM = 9;

    private RetiredCommands() {}

    /** {@code reader} has read {@code tag}, the first byte of {@code encoded}. */
    static Command decode(int tag, ByteReader reader, byte[] encoded) {
        return switch (tag) {
            case WRITE -> WriteCommand.read(reader, encoded);
            case STATUS ->
                new StatusCommand(
                        reader.readLong(),
                        RequestGuard.createBeforeUpgrade(new RequestId(reader.readRaw(RequestId.LENGTH))),
                        StatusCommand.AbortScope.EVERY_ROLE_IF_FIRST,
                        Command.ANY_SCHEMA_VERSION);
            case UNRECORDED_RECLAIM -> UnrecordedReclaimCommand.read(reader);
            case RECLAIM -> ReclaimCommand.read(reader, false);
            default -> throw new IllegalArgumentException("Unknown command tag " + tag);
        };
    }
}

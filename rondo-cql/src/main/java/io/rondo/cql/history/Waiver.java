package io.rondo.cql.history;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * What the coordinator has established about a write before it submits it.
 *
 * @param suspicions the mask of each {@link Suspicion} that does not stop the write
 * @param clearedCoordinators those that have confirmed their responses to equal writes
 * @param challengedState the {@link Finding#state} at which the driver was asked to retry the write, or {@link Finding#NO_STATE}.
 *     While it lasts, nothing has overtaken the retry.
 * @param challengedFingerprint a second exact fingerprint that copies of the write can have, or {@link WriteIdentity#NO_FINGERPRINT}
 * @param hasClockTimestamp whether the driver timestamp is known to come from the client's clock, and not from the application
 * @param readsDeletedRows whether the command also reads the rows that it deletes
 * @param countsWinners whether the coordinator needs {@link Finding.ConditionFailed#isOnlyWinner}
 */
public record Waiver(
        int suspicions,
        List<CoordinatorId> clearedCoordinators,
        int challengedState,
        long challengedFingerprint,
        boolean hasClockTimestamp,
        boolean readsDeletedRows,
        boolean countsWinners) {
    /** The write always runs, and is only recorded. */
    public static final Waiver COMPLETE =
            new Waiver(Suspicion.ALL, List.of(), Finding.NO_STATE, WriteIdentity.NO_FINGERPRINT, false, false, false);

    static Waiver read(ByteReader reader) {
        return new Waiver(
                reader.readVarint(),
                reader.readList(input -> CoordinatorId.decode(input.readVarlong())),
                reader.readVarint(),
                reader.readVarlong(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readBoolean());
    }

    void write(ByteWriter writer) {
        writer.writeVarint(suspicions)
                .writeList(clearedCoordinators, (output, coordinator) -> output.writeVarint(coordinator.encode()))
                .writeVarint(challengedState)
                .writeVarint(challengedFingerprint)
                .writeBoolean(hasClockTimestamp)
                .writeBoolean(readsDeletedRows)
                .writeBoolean(countsWinners);
    }
}

package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.bytes.ByteWriter;
import io.rondo.cql.row.KeySpace;
import io.rondo.cql.type.Uuids;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Keys;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time-based UUID with which a client names a request, and the keys of what is stored under it.
 *
 * <p>The retention horizon of a token is its commit timestamp minus {@link #RETENTION_MILLIS}. It only rises, and it
 * needs no storage, because commit timestamps never decrease on a token.
 */
public record RequestId(byte[] uuid) {
    /** Not configurable: after an increase, a request whose outcome was already deleted could be applied again. */
    public static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(24);

    static final int LENGTH = 16;

    private static final int TIME_BYTES = 6;
    private static final int TIME_OFFSET = Keys.TOKEN_LENGTH + 1;

    /** Validates an ID from a client. */
    public static RequestId parse(byte @Nullable [] uuid) {
        if (uuid == null || uuid.length != LENGTH || (Uuids.getVersion(uuid) != 1 && Uuids.getVersion(uuid) != 7)) {
            throw invalid("A request ID must be a time-based UUID (version 1 or 7) of 16 bytes");
        }
        return new RequestId(uuid);
    }

    /** The lowest request time, in milliseconds, whose outcomes are retained at {@code timestampMicros}. */
    public static long getHorizonMillis(long timestampMicros) {
        return Math.max(0, timestampMicros / 1000 - RETENTION_MILLIS);
    }

    /** The lower bound of the outcome keys of requests from {@code millis} on. */
    public static byte[] getOutcomeBound(long token, long millis) {
        return startKey(token, KeySpace.RECENT_OUTCOME, TIME_BYTES)
                .writeFixed(millis, TIME_BYTES)
                .toArray();
    }

    /** Whether {@code key} is that of an outcome below the horizon of {@code timestampMicros}. */
    public static boolean isExpiredOutcome(byte[] key, long timestampMicros) {
        return key[Keys.TOKEN_LENGTH] == KeySpace.RECENT_OUTCOME
                && Keys.ORDER.compare(key, getOutcomeBound(Keys.getToken(key), getHorizonMillis(timestampMicros))) < 0;
    }

    byte[] getOutcomeKey(long token) {
        return startKey(token, KeySpace.RECENT_OUTCOME, TIME_BYTES + LENGTH)
                .writeFixed(Uuids.getUnixMillis(uuid), TIME_BYTES)
                .writeRaw(uuid)
                .toArray();
    }

    byte[] getStatusKey(long token) {
        return startKey(token, KeySpace.REPORTED_STATUS, LENGTH).writeRaw(uuid).toArray();
    }

    /** Refuses an ID of which the absence of an outcome proves nothing, or whose outcome would be kept too long. */
    void checkTime(long timestampMicros) {
        long millis = Uuids.getUnixMillis(uuid);
        if (millis < getHorizonMillis(timestampMicros)) {
            throw invalid("Request ID " + this
                    + " is older than the retention period of 24 hours, so its outcome is unknown");
        }
        if (millis > timestampMicros / 1000 + RETENTION_MILLIS) {
            throw invalid("Request ID " + this + " is more than 24 hours ahead of the cluster's clock");
        }
    }

    /** Refuses an ID that has no outcome in {@code token}, if the outcome may have been lost with the token's replicas. */
    void checkAbsenceIsProof(Workspace workspace, long token) {
        long lossMicros = workspace.getLossMicros(token);
        if (lossMicros > 0 && Uuids.getUnixMillis(uuid) <= lossMicros / 1000) {
            throw invalid("Request ID " + this + " is older than the recovery of token " + token + " with data loss at "
                    + Instant.ofEpochMilli(lossMicros / 1000) + ", so its outcome is unknown");
        }
    }

    /** Decodes the outcome that is stored under this ID, and refuses the ID if that is {@link Status#UNKNOWN}. */
    Outcome decodeOutcome(byte[] stored) {
        Outcome outcome = Outcome.decode(stored);
        if (outcome.status() == Status.UNKNOWN) {
            throw invalid("Request " + this + " was dropped by a recovery with data loss, so its outcome is unknown");
        }
        return outcome;
    }

    @Override
    public String toString() {
        return Values.toUuid(uuid).toString();
    }

    private static ByteWriter startKey(long token, byte keySpace, int remainingLength) {
        return new ByteWriter(TIME_OFFSET + remainingLength)
                .writeRaw(Keys.getTokenStart(token))
                .writeByte(keySpace);
    }
}

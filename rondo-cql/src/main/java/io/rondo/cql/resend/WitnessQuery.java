package io.rondo.cql.resend;

import io.rondo.cql.history.CoordinatorId;
import io.rondo.cql.history.WriteIdentity;
import io.rondo.protocol.api.WriteOrigin;
import org.jspecify.annotations.Nullable;

/**
 * Asks the coordinator of earlier writes, their <i>witness</i>, about its responses. It travels as a {@link WriteOrigin}, whose
 * connection ID holds the fingerprint and the kind of query. The IDs of real connections are random, and so practically never that low.
 */
sealed interface WitnessQuery {
    long WINNER_FLAG = 1L << WriteIdentity.FINGERPRINT_BITS;
    long ANY_WINNER_FLAG = WINNER_FLAG << 1;

    /** For all writes with {@code fingerprint}. {@code driverTimestamp} keeps a later write from sharing the reply to an earlier one. */
    record EqualWrites(long fingerprint, long driverTimestamp) implements WitnessQuery {}

    /** For the conditional write that is the entry {@code sequence} of its history, on behalf of a client with {@code clockId}. */
    record Winner(long fingerprint, int sequence, int clockId) implements WitnessQuery {}

    /** Like {@link Winner}, for whichever write with {@code fingerprint} has won. The reply is {@code POSSIBLY_LOST} if none has. */
    record AnyWinner(long fingerprint, long driverTimestamp) implements WitnessQuery {}

    long fingerprint();

    /** Null if {@code origin} names a connection. */
    static @Nullable WitnessQuery decode(WriteOrigin origin) {
        long fingerprint = origin.connectionId() & (WINNER_FLAG - 1);
        if (origin.connectionId() == fingerprint) {
            return new EqualWrites(fingerprint, origin.timestamp());
        }
        if (origin.connectionId() == (fingerprint | ANY_WINNER_FLAG)) {
            return new AnyWinner(fingerprint, origin.timestamp());
        }
        return origin.connectionId() == (fingerprint | WINNER_FLAG)
                ? new Winner(fingerprint, (int) (origin.timestamp() >> Integer.SIZE), (int) origin.timestamp())
                : null;
    }

    default WriteOrigin encode(CoordinatorId witness) {
        return switch (this) {
            case EqualWrites query ->
                new WriteOrigin(witness.nodeId(), witness.incarnation(), query.fingerprint, query.driverTimestamp);
            case AnyWinner query ->
                new WriteOrigin(
                        witness.nodeId(),
                        witness.incarnation(),
                        query.fingerprint | ANY_WINNER_FLAG,
                        query.driverTimestamp);
            case Winner query ->
                new WriteOrigin(
                        witness.nodeId(),
                        witness.incarnation(),
                        query.fingerprint | WINNER_FLAG,
                        (long) query.sequence << Integer.SIZE | Integer.toUnsignedLong(query.clockId));
        };
    }
}

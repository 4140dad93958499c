package io.rondo.cql.command;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.CqlException;

/** Gives a resend the status of its first attempt, whose result it cannot get. It is {@code Invalid}, which no driver retries. */
public final class StoredStatusException extends CqlException {
    /** @param reason why the result is unavailable */
    public StoredStatusException(RequestId id, Status status, String reason) {
        // Clients match the text up to the comma.
        super(ErrorCode.INVALID, "Request " + id + " has the status " + status + ", but " + reason);
    }
}

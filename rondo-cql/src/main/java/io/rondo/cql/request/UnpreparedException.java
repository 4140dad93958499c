package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.CqlException;

/** Makes the driver prepare a statement again, and then resend the request. */
public final class UnpreparedException extends CqlException {
    private final byte[] id;

    public UnpreparedException(byte[] id) {
        super(ErrorCode.UNPREPARED, "This node has no prepared statement with that ID, or its table has changed");
        this.id = id;
    }

    byte[] getId() {
        return id;
    }
}

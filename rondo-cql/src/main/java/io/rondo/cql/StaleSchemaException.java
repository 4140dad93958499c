package io.rondo.cql;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;

/** A table changed after the statement was planned. Nothing was applied, so the statement can be planned again. */
public final class StaleSchemaException extends CqlException {
    public StaleSchemaException() {
        super(ErrorCode.UNAVAILABLE, "The schema changed during each attempt of the statement; nothing was applied");
    }
}

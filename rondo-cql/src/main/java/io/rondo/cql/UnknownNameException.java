package io.rondo.cql;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;

/** A value has a column or field that the plan's schema lacks, and that a newer schema may have. */
public final class UnknownNameException extends CqlException {
    public UnknownNameException(String message) {
        super(ErrorCode.INVALID, message);
    }
}

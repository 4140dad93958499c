package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.CqlException;

/** A driver has encoded a value of a user-defined type by a definition that lacks a field. */
final class MissingFieldException extends CqlException {
    MissingFieldException(String message) {
        super(ErrorCode.INVALID, message);
    }
}

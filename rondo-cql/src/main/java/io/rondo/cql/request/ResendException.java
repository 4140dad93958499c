package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.CqlException;

/** A {@code ReadTimeout} that the Java driver's default policy retries once on the same node, whether the request is idempotent or not. */
final class ResendException extends CqlException {
    ResendException(String message) {
        super(ErrorCode.READ_TIMEOUT, message);
    }
}

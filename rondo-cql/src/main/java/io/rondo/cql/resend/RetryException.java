package io.rondo.cql.resend;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.CqlException;

/**
 * A timeout that default retry policies retry on the same node, whether the request is idempotent or not, but only after a first attempt.
 * It is a {@code ReadTimeout} with enough replicas and no data, or a {@code WriteTimeout} of the batch log.
 */
public final class RetryException extends CqlException {
    public RetryException(String message, boolean isBatchLogTimeout) {
        super(isBatchLogTimeout ? ErrorCode.WRITE_TIMEOUT : ErrorCode.READ_TIMEOUT, message);
    }
}

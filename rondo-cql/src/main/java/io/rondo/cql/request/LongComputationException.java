package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.CqlException;

/** Aborts a statement that computes far more than it reads, so that it starts again on the threads for those. No client sees it. */
final class LongComputationException extends CqlException {
    LongComputationException() {
        super(ErrorCode.OVERLOADED, "The statement must start again at low priority; nothing was applied");
    }
}

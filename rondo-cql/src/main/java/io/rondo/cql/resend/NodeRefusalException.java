package io.rondo.cql.resend;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.CqlException;
import io.rondo.cql.driver.Driver;
import io.rondo.cql.driver.DriverTrait;

/** An {@code IsBootstrapping} error in place of {@code Unavailable}, which would use the only retry that a challenge or a later page needs. */
public final class NodeRefusalException extends CqlException {
    private NodeRefusalException(String message) {
        super(ErrorCode.IS_BOOTSTRAPPING, message);
    }

    /**
     * The error with which this node sends a request of {@code driver} to another one.
     *
     * @param mayBeChallenged whether the request may be a write without a request ID
     */
    public static CqlException create(Driver driver, boolean mayBeChallenged, boolean hasPagingState, String message) {
        return (mayBeChallenged && driver.has(DriverTrait.COUNTS_NO_RETRY_AFTER_BOOTSTRAPPING))
                        || (hasPagingState && driver.has(DriverTrait.COUNTS_RETRIES_ACROSS_PAGES))
                ? new NodeRefusalException(message)
                : CqlException.unavailable(message);
    }
}

package io.rondo.cql;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.protocol.api.Failure;

/** A refusal. Its reason is part of the message, and is the label under which the node counts it. */
public final class OverloadedException extends CqlException {
    private final Failure reason;

    public OverloadedException(Failure reason) {
        this(reason, reason.getDescription());
    }

    public OverloadedException(Failure reason, String description) {
        super(
                ErrorCode.OVERLOADED,
                "The node is overloaded (" + reason.getLabel() + "): " + description + "; nothing was applied");
        this.reason = reason;
    }

    public Failure getReason() {
        return reason;
    }
}

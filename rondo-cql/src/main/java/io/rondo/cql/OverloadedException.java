package io.rondo.cql;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.protocol.api.Failure;
import java.util.List;
import java.util.stream.Stream;

/** A refusal. Its reason is part of the message, and is the label under which the node counts it. */
public final class OverloadedException extends CqlException {
    /** By the ordinal of the reason. An overloaded node sends several refusals for each result. */
    private static final List<String> MESSAGES = Stream.of(Failure.values())
            .map(reason -> formatMessage(reason, reason.getDescription()))
            .toList();

    private final Failure reason;

    public OverloadedException(Failure reason) {
        super(ErrorCode.OVERLOADED, MESSAGES.get(reason.ordinal()));
        this.reason = reason;
    }

    public OverloadedException(Failure reason, String description) {
        super(ErrorCode.OVERLOADED, formatMessage(reason, description));
        this.reason = reason;
    }

    public Failure getReason() {
        return reason;
    }

    private static String formatMessage(Failure reason, String description) {
        return "The node is overloaded (" + reason.getLabel() + "): " + description + "; nothing was applied";
    }
}

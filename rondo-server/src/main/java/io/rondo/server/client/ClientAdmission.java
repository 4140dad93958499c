package io.rondo.server.client;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** The limit of a slow start on the requests in flight of each connection. Thread-safe. */
public final class ClientAdmission {
    /** The Java and Python drivers try every further node after this error, and only one after {@code Unavailable}. */
    static final Message REFUSAL = new com.datastax.oss.protocol.internal.response.Error(
            ErrorCode.IS_BOOTSTRAPPING, "This node has just returned and is warming up; nothing was applied");

    private final LongAdder refusalCount = new LongAdder();
    private volatile double limit = Double.POSITIVE_INFINITY;

    /** The fraction of {@code newLimit} is the probability of admitting one more request. */
    public void setLimit(double newLimit) {
        limit = newLimit;
    }

    public long getRefusalCount() {
        return refusalCount.sum();
    }

    boolean isLimited() {
        return limit != Double.POSITIVE_INFINITY;
    }

    boolean tryAdmit(int pendingCount) {
        boolean isAdmitted = pendingCount + ThreadLocalRandom.current().nextDouble() < limit;
        if (!isAdmitted) {
            refusalCount.increment();
        }
        return isAdmitted;
    }
}

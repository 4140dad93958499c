package io.rondo.cql.plan;

import io.rondo.cql.CqlException;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import java.util.function.Consumer;

/** The frame of a write without a request ID, which may be one of several copies that a driver has sent. */
public interface StampedFrame {
    WriteStamp getStamp();

    /** Passes false to {@code action} if the response to the write of {@code origin} may not have been sent, or that to this one cannot be. */
    default void checkResponseSent(WriteOrigin origin, Consumer<Boolean> action) {
        fetchResponseStatus(origin, status -> action.accept(status.isSent()));
    }

    /** Like {@link #checkResponseSent}, with the status of the response. */
    void fetchResponseStatus(WriteOrigin origin, Consumer<ResponseStatus> action);

    /** Passes true to {@code action} if a Java client sends no further frame, and would resend this write after {@code UNPREPARED}. */
    default void checkClientPause(Consumer<Boolean> action) {
        action.accept(false);
    }

    /** Fails the request because a write with its timestamp has run. */
    void refuseDuplicate(CqlException error);

    /**
     * Fails the request so that a driver that still waits for it sends it again, with a new timestamp.
     *
     * @param earlierTimestamp the driver timestamp of the equal write that has run
     * @param isLate whether this write has taken far longer than that one, if their timestamps are of one clock
     */
    void requestResend(long earlierTimestamp, boolean isLate);
}

package io.rondo.protocol.admission;

import io.rondo.protocol.Limits;
import io.rondo.protocol.api.Failure;
import org.jspecify.annotations.Nullable;

/** A command or read that has not started. While it is held, it receives either {@link #resume} or {@link #fail}, once. */
public interface Waiter {
    long getArrivalMicros();

    /** The time at which this request is refused unless it has started. See {@link Limits#clampDeadline}. */
    long getDeadlineMicros();

    /** Ignores the requests that wait for the same window. */
    @Nullable
    Bottleneck findBottleneck();

    /** Starts this request, whose turn has come, by the end of the deferred tasks that the call schedules. */
    void resume();

    void fail(Failure failure);
}

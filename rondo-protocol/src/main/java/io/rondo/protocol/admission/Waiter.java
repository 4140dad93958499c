package io.rondo.protocol.admission;

import io.rondo.protocol.api.Failure;
import org.jspecify.annotations.Nullable;

/** A command or read that has not started. While it is held, it receives either {@link #resume} or {@link #fail}, once. */
public interface Waiter {
    long getArrivalMicros();

    @Nullable
    Bottleneck findBottleneck();

    /** Tries to start again. */
    void resume();

    void fail(Failure failure);
}

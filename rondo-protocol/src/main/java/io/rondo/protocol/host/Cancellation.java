package io.rondo.protocol.host;

/** Tells whether the result of some work is no longer needed. Any thread may ask. */
@FunctionalInterface
public interface Cancellation {
    Cancellation NEVER = () -> false;

    boolean isCancelled();
}

package io.rondo.verify.history;

import java.util.Map;

/**
 * One call of the driver or the client library.
 *
 * @param node the coordinator, counted from 1, or {@link #ANY_NODE}
 * @param startMicros a time before the call
 * @param endMicros a time after its return
 * @param observed the values in the answer
 * @param error the error message, or empty
 */
public record Attempt(
        Type type,
        int node,
        long startMicros,
        long endMicros,
        Result result,
        Map<String, Long> observed,
        String error) {
    /** The driver or the library chose the coordinator. */
    public static final int ANY_NODE = 0;

    public enum Type {
        /** The statement, through the stock driver. */
        DRIVER,
        /** The statement, through the client library. */
        LIBRARY,
        /** A read of restored tables. Its interval is the restored time, widened by the error of the clocks. */
        RESTORE,
        /** A status query for the request ID, through the stock driver. */
        STATUS
    }

    /** Whether this attempt can have executed the statement. */
    public boolean mayHaveExecuted() {
        return type != Type.STATUS && !result.isDefiniteError();
    }
}

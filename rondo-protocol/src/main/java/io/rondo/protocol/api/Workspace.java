package io.rondo.protocol.api;

import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a transaction during execution. Reads are limited to {@link Command#getReads} and see earlier writes,
 * including those of earlier commands in the same batch.
 */
public interface Workspace {
    byte @Nullable [] get(byte[] key);

    /** Whether an earlier command of the batch has written {@code key}, which {@link #get} then reads without a declaration. */
    default boolean isWritten(byte[] key) {
        return false;
    }

    /** Reads {@code span}, which is one of the command's declared reads. */
    Page scan(Span span);

    /**
     * Reads {@code span}, which lies between the bounds of one of the command's declared reads, but may exceed its limits. It must
     * precede the command's first write. If the rows are not loaded, the page is incomplete, and {@link #lacksRows} becomes true.
     */
    default Page scanOnDemand(Span span) {
        return scan(span);
    }

    /** Whether the result and the writes of the command will be discarded, because it runs again once further rows are loaded. */
    default boolean lacksRows() {
        return false;
    }

    void write(Write write);

    /** Publishes one of the command's writes in the change feed. A workspace outside the engine has no feed. */
    default void addChange(Change change) {}

    /**
     * Reports work of {@code stepCount} times about 30 ns, which must be equal on all nodes. A transaction that has done too much
     * leaves its further commands to a later one.
     */
    default void addSteps(long stepCount) {}

    /** The time before which writes to {@code token} may have been lost with a majority of its replicas, or 0. */
    default long getLossMicros(long token) {
        return 0;
    }

    /** Whether replicas may have removed garbage, so that the input has passed {@link ExpiryRules#createInputFilter}. */
    boolean hidesExpiredRows();

    /** The gaps in cluster time before the transaction's timestamp. */
    default ClockGaps getClockGaps() {
        return ClockGaps.NONE;
    }

    /** The error with which a command that wraps this one makes it fail, in place of writing rows. It must store that as its own error. */
    default @Nullable String findRefusal() {
        return null;
    }
}

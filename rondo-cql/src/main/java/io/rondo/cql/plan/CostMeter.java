package io.rondo.cql.plan;

import io.rondo.cql.CqlException;

/** Counts the CPU time of an {@link Execution}, and moves it off the event loops once it is expensive. */
public interface CostMeter {
    /**
     * Whether the execution must start {@linkplain #runAtLowPriority at low priority}.
     *
     * @param token its first token
     * @param knownNanos the part of its cost that does not depend on stored rows
     */
    boolean predictExpensive(long token, long knownNanos);

    /** Announces a call of the database, with the part of its cost that does not depend on stored rows. */
    void expectCost(long knownNanos);

    /** Counts the rest of the cost of that call. Returns whether the execution must continue at low priority. */
    boolean addCost(long costNanos);

    /** Counts the estimated CPU time of expressions and filters, or throws a {@link CqlException} if they must not continue. */
    void addComputation(long costNanos);

    /** Runs {@code step} off the event loops. The first call may instead fail the execution as overloaded. */
    void runAtLowPriority(Runnable step);
}

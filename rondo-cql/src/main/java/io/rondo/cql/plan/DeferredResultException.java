package io.rondo.cql.plan;

import java.util.concurrent.Executor;

/** Aborts the computation of a write's result on an event loop. The write has run, so only that computation starts again. */
public final class DeferredResultException extends RuntimeException {
    private final transient Executor executor;

    public DeferredResultException(Executor executor) {
        super(null, null, false, false);
        this.executor = executor;
    }

    /** The executor for the computation. It refuses no task. */
    public Executor getExecutor() {
        return executor;
    }
}

package io.rondo.cql.request;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs an asynchronous operation once at a time. Each caller gets the result of a run that starts after its call. Thread-safe. */
final class SharedCall<T> {
    private final Supplier<CompletableFuture<T>> operation;
    private final Executor executor;
    private CompletableFuture<?> lastRun = CompletableFuture.completedFuture(true);
    private @Nullable CompletableFuture<T> queuedRun;

    /** @param executor starts each run, on another thread than the caller's */
    SharedCall(Supplier<CompletableFuture<T>> operation, Executor executor) {
        this.operation = operation;
        this.executor = executor;
    }

    synchronized CompletableFuture<T> joinNextRun() {
        CompletableFuture<T> run = queuedRun;
        if (run == null) {
            run = lastRun.handle((_, _) -> true).thenComposeAsync(_ -> startRun(), executor);
            queuedRun = run;
            lastRun = run;
        }
        return run;
    }

    private CompletableFuture<T> startRun() {
        synchronized (this) {
            queuedRun = null;
        }
        return operation.get();
    }
}

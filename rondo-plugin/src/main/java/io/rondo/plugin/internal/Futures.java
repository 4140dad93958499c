package io.rondo.plugin.internal;

import com.datastax.oss.driver.internal.core.util.concurrent.BlockingOperation;
import com.datastax.oss.driver.internal.core.util.concurrent.CompletableFutures;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/** Turns an asynchronous call into a synchronous one. */
public final class Futures {
    private Futures() {}

    /** Blocks as the driver's synchronous methods do: never on a driver thread, and with the driver's exceptions. */
    public static <T> T awaitResult(Supplier<CompletionStage<T>> action) {
        BlockingOperation.checkNotDriverThread();
        return CompletableFutures.getUninterruptibly(action.get());
    }
}

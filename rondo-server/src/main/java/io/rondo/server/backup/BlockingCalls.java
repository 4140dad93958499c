package io.rondo.server.backup;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Register;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Waits for asynchronous requests, and reports their failures as {@link IOException}. */
public final class BlockingCalls {
    private static final long TIMEOUT_SECONDS = 30;

    private BlockingCalls() {}

    static Register.Value readRegister(Register register) throws IOException {
        return awaitResult(BlockingCalls.<Register.Value>startRequest(register::refresh));
    }

    static boolean writeRegister(Register register, long expectedVersion, byte[] bytes) throws IOException {
        return awaitResult(BlockingCalls.<Boolean>startRequest(
                callback -> register.compareAndSet(expectedVersion, bytes, callback)));
    }

    public static <T> CompletableFuture<T> startRequest(Consumer<Callback<T>> request) {
        CompletableFuture<T> future = new CompletableFuture<>();
        request.accept(new Callback<>() {
            @Override
            public void onSuccess(T result) {
                future.complete(result);
            }

            @Override
            public void onFailure(Failure failure) {
                future.completeExceptionally(new IOException("the request failed with " + failure));
            }
        });
        return future;
    }

    public static <T> T awaitResult(CompletableFuture<T> future) throws IOException {
        try {
            return future.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        } catch (CompletionException e) {
            throw switch (e.getCause()) {
                case IOException failure -> failure;
                case TimeoutException _ -> new IOException("no result after " + TIMEOUT_SECONDS + " s", e);
                case null, default -> new IOException(e.getMessage(), e);
            };
        }
    }
}

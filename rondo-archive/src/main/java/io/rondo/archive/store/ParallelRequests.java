package io.rondo.archive.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Gatherers;

/** Overlaps the latencies of independent requests to an {@link ObjectStore}. */
public final class ParallelRequests {
    private static final int PARALLELISM = 16;

    /** A blocking call for one input. */
    @FunctionalInterface
    public interface Request<T, R> {
        R sendRequest(T input) throws IOException, InterruptedException;
    }

    private ParallelRequests() {}

    /** Returns the results in the order of {@code inputs}. The first failure cancels the other requests. */
    public static <T, R> List<R> sendAll(Collection<T> inputs, Request<T, R> request) throws IOException {
        try {
            return inputs.stream()
                    .gather(Gatherers.mapConcurrent(PARALLELISM, (T input) -> {
                        try {
                            return request.sendRequest(input);
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        } catch (InterruptedException e) {
                            throw new UncheckedIOException(new InterruptedIOException());
                        }
                    }))
                    .toList();
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }
}

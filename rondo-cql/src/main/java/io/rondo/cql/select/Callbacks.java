package io.rondo.cql.select;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Combinators for {@link Callback}. */
final class Callbacks {
    private Callbacks() {}

    /** Passes a result to {@code action}, and a failure to {@code next}. */
    static <T> Callback<T> then(Callback<?> next, Consumer<T> action) {
        return new Callback<>() {
            @Override
            public void onSuccess(T result) {
                action.accept(result);
            }

            @Override
            public void onFailure(Failure failure) {
                next.onFailure(failure);
            }
        };
    }

    static <T, R> Callback<T> map(Callback<R> next, Function<T, R> function) {
        return then(next, result -> next.onSuccess(function.apply(result)));
    }

    /** Callbacks for any threads. Once all have run, {@code next} gets their results, or the first failure. */
    static <T> List<Callback<T>> join(int count, Callback<List<T>> next) {
        List<T> results = new ArrayList<>(Collections.nCopies(count, null));
        AtomicInteger remainingCount = new AtomicInteger(count);
        AtomicReference<@Nullable Failure> firstFailure = new AtomicReference<>();
        Runnable countDown = () -> {
            if (remainingCount.decrementAndGet() > 0) {
                return;
            }
            Failure failure = firstFailure.get();
            if (failure == null) {
                next.onSuccess(results);
            } else {
                next.onFailure(failure);
            }
        };
        return IntStream.range(0, count)
                .<Callback<T>>mapToObj(index -> new Callback<T>() {
                    @Override
                    public void onSuccess(T result) {
                        results.set(index, result);
                        countDown.run();
                    }

                    @Override
                    public void onFailure(Failure failure) {
                        firstFailure.compareAndSet(null, failure);
                        countDown.run();
                    }
                })
                .toList();
    }
}

package io.rondo.membership.fake;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;

/** Records the answer to a request. */
public final class Answer<T> implements Callback<T> {
    public T result;
    public Failure failure;

    @Override
    public void onSuccess(T newResult) {
        assertThat(isDone()).isFalse();
        result = newResult;
    }

    @Override
    public void onFailure(Failure newFailure) {
        assertThat(isDone()).isFalse();
        failure = newFailure;
    }

    public boolean isDone() {
        return result != null || failure != null;
    }
}

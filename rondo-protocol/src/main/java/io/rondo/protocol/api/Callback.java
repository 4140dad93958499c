package io.rondo.protocol.api;

/** Receives the one answer to a request. */
public interface Callback<T> {
    void onSuccess(T result);

    void onFailure(Failure failure);
}

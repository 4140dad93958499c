package io.rondo.cql.plan;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;

/** Takes over the submission of the commands of one {@link Execution}, after the protection against copies has wrapped them. */
public interface WriteInterceptor {
    /** Submits {@code write} to {@code sink}, which bypasses this interceptor, and passes its result to {@code callback}. */
    void submitWrite(CommandSink sink, Command write, Callback<byte[]> callback);
}

package io.rondo.cql.plan;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;

/** The part of a {@link io.rondo.protocol.api.Database} that commits commands. */
public interface CommandSink {
    void submit(Command command, Callback<byte[]> callback);
}

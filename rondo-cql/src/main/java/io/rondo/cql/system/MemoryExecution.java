package io.rondo.cql.system;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.Result;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.Ranges;
import org.jspecify.annotations.Nullable;

/** Runs one of the node's own statements on a {@link MemoryDatabase}, and discards its result. */
record MemoryExecution(
        Database getDatabase, Clock getClock, byte[] @Nullable [] getValues, byte @Nullable [] getRequestId)
        implements Execution {
    @Override
    public int getPageSize() {
        return Integer.MAX_VALUE;
    }

    @Override
    public byte @Nullable [] getPagingState() {
        return null;
    }

    @Override
    public Ranges getRanges() {
        return SystemTables.RANGES;
    }

    @Override
    public void complete(Result result) {}

    @Override
    public void fail(CqlException error) {
        throw new IllegalStateException("An internal statement failed", error);
    }
}

package io.rondo.cql.testing;

import io.rondo.cql.plan.CommandSink;
import io.rondo.cql.plan.WriteInterceptor;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Span;
import java.util.List;

/** The database of one {@link TestExecution}. */
final class InterceptedDatabase implements Database {
    private final Database database;
    private WriteInterceptor interceptor = CommandSink::submit;

    InterceptedDatabase(Database database) {
        this.database = database;
    }

    void setInterceptor(WriteInterceptor newInterceptor) {
        interceptor = newInterceptor;
    }

    @Override
    public void submit(Command command, Callback<byte[]> callback) {
        interceptor.submitWrite(database::submit, command, callback);
    }

    @Override
    public void read(List<Span> spans, Callback<ReadResult> callback) {
        database.read(spans, callback);
    }

    @Override
    public boolean hasSeenLargeRows(long[] tokens) {
        return database.hasSeenLargeRows(tokens);
    }
}

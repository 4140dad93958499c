package io.rondo.cql.testing;

import io.rondo.cql.CqlException;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.plan.CopyProtection;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.Result;
import io.rondo.cql.schema.Schema;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.Ranges;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An execution that collects its results and errors in {@code answers}. */
public record TestExecution(
        byte[][] getValues,
        int getPageSize,
        byte[] getPagingState,
        byte[] getRequestId,
        InheritedHorizon getInheritedHorizon,
        Database getDatabase,
        Ranges getRanges,
        Clock getClock,
        FeatureLevel getFeatureLevel,
        Schema getSchema,
        boolean isSchemaCovered,
        TestDriver driver,
        List<Object> answers)
        implements Execution {
    @Override
    public void complete(Result result) {
        answers.add(result instanceof Result.Rows page ? page.copy() : result);
    }

    @Override
    public void fail(CqlException error) {
        answers.add(error);
    }

    @Override
    public CompletableFuture<Boolean> checkSchemaCoverage(long version) {
        return CompletableFuture.completedFuture(isSchemaCovered);
    }

    @Override
    public CopyProtection findCopyProtection() {
        return driver == null ? null : driver.createProtection(this);
    }
}

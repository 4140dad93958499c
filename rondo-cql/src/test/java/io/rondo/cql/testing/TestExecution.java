package io.rondo.cql.testing;

import io.rondo.cql.CqlException;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.Result;
import io.rondo.cql.plan.StampedFrame;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.cql.schema.Schema;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.Ranges;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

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
        WriteStamp getStamp,
        List<Object> answers)
        implements Execution, StampedFrame {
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
    public StampedFrame stampFrame() {
        return getStamp == null ? null : this;
    }

    @Override
    public void fetchResponseStatus(WriteOrigin origin, Consumer<ResponseStatus> action) {
        action.accept(ResponseStatus.POSSIBLY_LOST);
    }

    @Override
    public void refuseDuplicate(CqlException error) {
        fail(error);
    }

    @Override
    public void requestResend(long earlierTimestamp, boolean isLate) {
        fail(CqlException.unavailable("resend"));
    }
}

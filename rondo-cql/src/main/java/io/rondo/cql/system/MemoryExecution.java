package io.rondo.cql.system;

import io.rondo.cql.CqlException;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.plan.Caller;
import io.rondo.cql.plan.ClusterMetadata;
import io.rondo.cql.plan.CostMeter;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.InternalCaller;
import io.rondo.cql.plan.MemoryMeter;
import io.rondo.cql.plan.NoLimits;
import io.rondo.cql.plan.Result;
import io.rondo.cql.schema.Schema;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.Ranges;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a plan outside the request pipeline: without limits, and as in a new cluster whose schema never changes. */
public record MemoryExecution(
        Database getDatabase,
        Ranges getRanges,
        Clock getClock,
        byte[] @Nullable [] getValues,
        byte @Nullable [] requestId,
        Consumer<Result> onResult,
        Consumer<CqlException> onError)
        implements Execution, ClusterMetadata {
    /** For a statement on a {@link MemoryDatabase}, whose result is discarded. */
    MemoryExecution(Database database, Clock clock, byte[] @Nullable [] values, byte @Nullable [] requestId) {
        this(database, SystemTables.RANGES, clock, values, requestId, _ -> {}, error -> {
            throw new IllegalStateException("An internal statement failed", error);
        });
    }

    @Override
    public long getSchemaVersion() {
        return Command.ANY_SCHEMA_VERSION;
    }

    @Override
    public Caller getCaller() {
        return new InternalCaller(Integer.MAX_VALUE, null, requestId);
    }

    @Override
    public ClusterMetadata getCluster() {
        return this;
    }

    @Override
    public CostMeter getCostMeter() {
        return NoLimits.INSTANCE;
    }

    @Override
    public MemoryMeter getMemoryMeter() {
        return NoLimits.INSTANCE;
    }

    @Override
    public void complete(Result result) {
        onResult.accept(result);
    }

    @Override
    public void fail(CqlException error) {
        onError.accept(error);
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return FeatureLevel.LATEST;
    }

    @Override
    public Schema getSchema() {
        return Schema.EMPTY;
    }

    @Override
    public InheritedHorizon getInheritedHorizon() {
        return InheritedHorizon.NONE;
    }
}

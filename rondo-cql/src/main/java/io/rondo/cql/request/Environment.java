package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.TaskScheduler;
import io.rondo.cql.activity.NodeActivity;
import io.rondo.cql.activity.TraceStore;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.metadata.ResponseTracker;
import io.rondo.cql.migration.Migrations;
import io.rondo.cql.plan.ClusterMetadata;
import io.rondo.cql.plan.ReadBudget;
import io.rondo.cql.priority.LowPriorityService;
import io.rondo.cql.resend.ResendGuard;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.system.ClusterView;
import io.rondo.cql.system.SystemTables;
import io.rondo.protocol.api.DeadlineDatabase;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.FeatureLevel;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the requests of a node share: the parts of its {@link RequestHost}, and the state built on them.
 *
 * @param refusalCounts indexed by the ordinal of the reason
 */
record Environment(
        DeadlineDatabase database,
        StoredValue<Schema> schema,
        ClusterView cluster,
        SystemTables systemTables,
        NodeActivity activity,
        TraceStore traces,
        Clock clock,
        RandomGenerator random,
        TaskScheduler executor,
        LowPriorityService lowPriority,
        Migrations migrations,
        ReadBudget readBudget,
        WorkingMemory workingMemory,
        ResendGuard resendGuard,
        ResponseTracker responseTracker,
        PreparationTracker preparationTracker,
        AtomicLongArray refusalCounts,
        @Nullable AccessControl accessControl,
        BiConsumer<String, Throwable> defectListener)
        implements ClusterMetadata {
    /**
     * Passes the result of {@code resolver} to {@code continuation}. If the resolver finds the statement invalid, this node may lack a
     * recent schema change, so it fetches the schema and tries once more.
     */
    <T> Transition resolveInSchema(
            Function<StoredValue.Snapshot<Schema>, T> resolver, Function<T, Transition> continuation) {
        T result;
        try {
            result = resolver.apply(schema.getSnapshot());
        } catch (CqlException e) {
            return new Transition.Await<>(schema.refresh(), resolver.andThen(continuation));
        }
        return continuation.apply(result);
    }

    @Override
    public long getIdCutoffMillis() {
        return getSchema().keyHistory().selectCutoffMillis(cluster.getIdCutoffMillis());
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return cluster.getFeatureLevel();
    }

    @Override
    public long getLatestLossMicros() {
        return cluster.getLatestLossMicros();
    }

    @Override
    public Schema getSchema() {
        return schema.getSnapshot().value();
    }

    @Override
    public InheritedHorizon getInheritedHorizon() {
        return getSchema().inheritedHorizon();
    }
}

package io.rondo.cql.request;

import io.rondo.cql.StoredValue;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.metadata.ResponseTracker;
import io.rondo.cql.plan.ReadBudget;
import io.rondo.cql.priority.LowPriorityService;
import io.rondo.cql.resend.ResendGuard;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.system.ClusterView;
import io.rondo.cql.system.SystemTables;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.host.Clock;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * What statements need from the node.
 *
 * @param executor runs changes of the metadata, for which cheap requests may wait
 * @param refusalCounts indexed by the ordinal of the reason
 * @param accessControl null if clients need not log in
 */
record Environment(
        Database database,
        StoredValue<Schema> schema,
        ClusterView cluster,
        SystemTables systemTables,
        Clock clock,
        Executor executor,
        LowPriorityService lowPriority,
        ReadBudget readBudget,
        ResendGuard resendGuard,
        ResponseTracker responseTracker,
        PreparationTracker preparationTracker,
        AtomicLongArray refusalCounts,
        @Nullable AccessControl accessControl) {}

package io.rondo.cql.request;

import io.rondo.cql.TaskScheduler;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.migration.SourceReader;
import io.rondo.cql.priority.LowPriorityService;
import io.rondo.cql.system.ClusterView;
import io.rondo.protocol.api.DeadlineDatabase;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.host.Clock;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * All that a {@link RequestProcessor} needs from its node, including time, threads and randomness. The server and the simulator each
 * provide one. Every component is thread-safe.
 *
 * @param clock its monotonic time is that of the deadlines of {@code database}
 * @param scheduler runs changes of the metadata, for which cheap requests may wait
 * @param accessControl null if clients need not log in
 * @param defectListener gets each unexpected exception, with a description of its request
 */
public record RequestHost(
        DeadlineDatabase database,
        Register schemaRegister,
        ClusterView cluster,
        Clock clock,
        RandomGenerator random,
        TaskScheduler scheduler,
        LowPriorityService lowPriority,
        SourceReader migrationSources,
        @Nullable AccessControl accessControl,
        BiConsumer<String, Throwable> defectListener) {}

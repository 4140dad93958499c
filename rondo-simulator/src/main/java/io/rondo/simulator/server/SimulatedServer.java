package io.rondo.simulator.server;

import io.rondo.cql.TaskScheduler;
import io.rondo.cql.priority.LowPriorityService;
import io.rondo.cql.request.RequestHost;
import io.rondo.cql.request.RequestProcessor;
import io.rondo.membership.register.RegisterName;
import io.rondo.server.client.ClientInitializer;
import io.rondo.server.client.ClientLimits;
import io.rondo.server.metrics.LoopMetrics;
import io.rondo.server.routing.RoutingDatabase;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.core.Violation;
import io.rondo.simulator.ring.MembershipNode;
import java.time.Duration;
import java.util.concurrent.Executor;

/** The production client side of one process: connections, intake, the request pipeline, low-priority jobs and routing. */
public final class SimulatedServer {
    private static final long MAX_THREAD_DELAY_MICROS = 500;

    private final NodeProcess process;
    private final SeededRandom random;
    private final SimulatedLoops loops;
    private final ClientInitializer initializer;
    private final RequestProcessor processor;
    private boolean hasMetadata;

    SimulatedServer(MembershipNode node, SimulatedSource source) {
        process = node.getProcess();
        Environment environment = process.getCluster().getEnvironment();
        random = environment.random().split();
        loops = new SimulatedLoops(process);
        long timeoutMicros = environment.parameters().settings().requestTimeoutMicros();
        RoutingDatabase database = new RoutingDatabase(
                loops, process.getLoops().stream().map(_ -> new LoopMetrics()).toList(), timeoutMicros);
        database.setEngines(loops);
        TaskScheduler threads = new SimulatedThreads();
        processor = new RequestProcessor(new RequestHost(
                database,
                node.getMembership().getRegister(RegisterName.SCHEMA),
                new SimulatedClusterView(node),
                process.getClock(),
                random,
                threads,
                LowPriorityService.createOnExecutor(threads, () -> 1000 * process.getMonotonicMicros()),
                source.createReader(process),
                null,
                this::reportDefect));
        node.setResponseStatusSource(processor::fetchResponseStatus);
        initializer = new ClientInitializer(
                loops,
                processor,
                ClientLimits.createDefault(
                        process.getLoops().size(), Duration.ofNanos(1000 * timeoutMicros), Duration.ZERO),
                () -> 1);
        var _ = processor.refreshMetadata().whenComplete((_, _) -> hasMetadata = true);
    }

    boolean isListening() {
        return hasMetadata && process.isAlive();
    }

    public ClientSocket connect(String clientHost, ClientSocket.Listener listener) {
        return new ClientSocket(
                process, loops.getLoop(random.nextInt(process.getLoops().size())), initializer, clientHost, listener);
    }

    /** A node does this every second. */
    public void resumeBackgroundWork() {
        process.schedule(0, processor::resumeBackgroundWork);
    }

    /** Closes each connection once its requests are answered, as a node does when it sheds its clients. */
    public void drainConnections() {
        initializer.drainOpenConnections();
    }

    /** Fails the run from outside the pipeline, which would catch the violation. */
    private void reportDefect(String description, Throwable cause) {
        process.getCluster().getEnvironment().queue().schedule(0, () -> {
            throw new Violation(Invariant.NO_INTERNAL_ERROR, description + ": " + cause, cause);
        });
    }

    /** A pool of threads, which start their tasks in any order. */
    private final class SimulatedThreads implements TaskScheduler {
        @Override
        public void execute(Runnable task) {
            withDelay(0).execute(task);
        }

        @Override
        public Executor withDelay(long delayMicros) {
            return task -> process.schedule(
                    Math.max(0, delayMicros) + random.nextLogUniform(1, MAX_THREAD_DELAY_MICROS), task);
        }
    }
}

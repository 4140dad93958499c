package io.rondo.simulator.load;

import static io.rondo.simulator.load.LoadSimulation.SECOND;

import io.rondo.protocol.Settings;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Topology;
import io.rondo.server.routing.HomeTokenSelector;
import io.rondo.simulator.check.ExecutedCommand;
import io.rondo.simulator.check.HistoryChecker;
import io.rondo.simulator.check.ProtocolChecker;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.CpuMeter.Work;
import io.rondo.simulator.cluster.EngineLoop;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.EventQueue;
import io.rondo.simulator.core.Parameters;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.ring.StaticRing;
import io.rondo.simulator.run.Clients;
import io.rondo.simulator.run.FinalChecks;
import io.rondo.simulator.workload.History;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.TestCommand;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Nodes with production settings in replica sets of three, and the path of a client's request to an engine. */
final class LoadCluster {
    private static final int REPLICATION_FACTOR = 3;
    private static final long CLIENT_DELAY_MICROS = 250;
    private static final int COMPARED_PLAYER_COUNT = 200;

    private final Environment environment;
    private final Topology topology;
    private final Cluster cluster;
    private final History history = new History();
    private final BitSet idempotentOperationIds = new BitSet();
    private final Map<NodeProcess, HomeTokenSelector> selectors = new HashMap<>();
    private final Map<NodeProcess, Set<Consumer<Operation.Answer>>> pendingAttempts = new HashMap<>();
    private final Map<EngineLoop, ClientLoop> clientLoops = new HashMap<>();
    private final Hardware hardware;
    private final long startMicros;

    LoadCluster(Options options) {
        int nodeCount = options.getInt("nodes", 9);
        int loopCount = options.getInt("loops", 2);
        int setCount = nodeCount / REPLICATION_FACTOR;
        Ranges ranges =
                new Ranges(options.getInt("ranges", Math.max(64, 8 * Integer.highestOneBit(setCount * loopCount))));
        hardware = Hardware.parse(options, Hardware.DEFAULT);
        List<Long> comparedTokens = Stream.concat(
                        Stream.of(Workload.getDropToken(1)),
                        IntStream.range(0, COMPARED_PLAYER_COUNT).mapToObj(Workload::getPlayerToken))
                .toList();
        Parameters parameters = new Parameters(
                nodeCount,
                REPLICATION_FACTOR,
                loopCount,
                ranges,
                comparedTokens,
                hardware.roundTripMicros() / 2,
                options.getMillisAsMicros("sync", 0.6),
                /* flushIntervalMicros= */ SECOND,
                /* delayedReadShare= */ 0,
                /* segmentBytes= */ 1 << 18,
                Settings.createDefault());
        environment = Environment.create(
                parameters,
                new SeededRandom(options.getInt("seed", 1)),
                options.getInt("trace", 0) == 1 ? System.out::println : null);
        environment.queue().setMaxTaskCount(Integer.MAX_VALUE);
        topology = new Topology(
                1,
                ranges,
                IntStream.range(0, ranges.getCount())
                        .map(range -> REPLICATION_FACTOR * (range * setCount / ranges.getCount()))
                        .mapToObj(base -> Placement.createStable(1, NodeSet.of(base + 1, base + 2, base + 3)))
                        .toList());
        StaticRing ring = new StaticRing(topology);
        cluster = new Cluster(environment, ring, new ProtocolChecker(ranges, environment.trace()));
        ring.setCommandDecoder(encoded -> LoadCommand.decode(encoded, cluster.getCpuMeter()));
        if (options.getInt("claims", 0) == 0) {
            cluster.getClaims().stopChecks();
        }
        for (int index = 0; index < nodeCount; index++) {
            hardware.applyTo(cluster.addMachine(loopCount));
        }
        cluster.getMachines().forEach(Machine::start);
        environment.queue().runFor(SECOND);
        startMicros = environment.getNowMicros();
    }

    Cluster getCluster() {
        return cluster;
    }

    /** The hardware of every machine that has no fault. */
    Hardware getHardware() {
        return hardware;
    }

    EventQueue getQueue() {
        return environment.queue();
    }

    History getHistory() {
        return history;
    }

    SeededRandom createRandom() {
        return environment.random().split();
    }

    /** The time since the start of the loads. */
    long getElapsedMicros() {
        return environment.getNowMicros() - startMicros;
    }

    NodeSet getReplicas(long token) {
        return topology.getPlacement(topology.ranges().getRange(token)).source();
    }

    Machine getMachine(int nodeId) {
        return cluster.getMachines().get(nodeId - 1);
    }

    List<Integer> listLiveReplicas(long token) {
        return getReplicas(token).stream()
                .filter(nodeId -> getMachine(nodeId).getProcess() != null)
                .boxed()
                .toList();
    }

    /** Returns null for a read. */
    @Nullable
    LoadCommand createCommand(Operation operation, boolean hasRequestId, int byteCount) {
        idempotentOperationIds.set(operation.getId(), hasRequestId);
        return operation.getRequest() instanceof Operation.Request.Submit(TestCommand command)
                ? LoadCommand.create(command, hasRequestId, byteCount, cluster.getCpuMeter())
                : null;
    }

    /** Makes one attempt. {@code listener} gets a timeout if the process ends first. */
    void send(int nodeId, Operation operation, @Nullable LoadCommand command, Consumer<Operation.Answer> listener) {
        NodeProcess process = getMachine(nodeId).getProcess();
        if (process == null) {
            getQueue()
                    .schedule(
                            2 * CLIENT_DELAY_MICROS,
                            () -> listener.accept(new Operation.Answer.Failed(Failure.UNAVAILABLE)));
            return;
        }
        Set<Consumer<Operation.Answer>> attempts = pendingAttempts.computeIfAbsent(process, _ -> new LinkedHashSet<>());
        attempts.add(listener);
        Consumer<Operation.Answer> responder = answer -> process.schedule(CLIENT_DELAY_MICROS, () -> {
            attempts.remove(listener);
            listener.accept(answer);
        });
        process.schedule(CLIENT_DELAY_MICROS, () -> startRequest(process, operation, command, responder));
    }

    /** Cuts the power of {@code machine}, and resets the connections of its clients. */
    void crash(Machine machine) {
        Set<Consumer<Operation.Answer>> attempts = pendingAttempts.remove(machine.getProcess());
        machine.crash(Machine.CrashKind.POWER_LOSS);
        if (attempts != null) {
            attempts.forEach(listener -> getQueue()
                    .schedule(
                            CLIENT_DELAY_MICROS, () -> listener.accept(new Operation.Answer.Failed(Failure.TIMEOUT))));
        }
    }

    /** Requires that the cluster becomes idle with equal replicas, and that one serial order explains every answer. */
    void runFinalChecks() {
        new FinalChecks(cluster, new Clients(cluster, history), cluster.getChecker()).checkRecoveredCluster();
        BitSet executedIds = new BitSet();
        List<ExecutedCommand> firstExecutions = cluster.getChecker().getSerialOrder().stream()
                .filter(executed -> {
                    boolean isRepetition = executedIds.get(executed.operationId());
                    executedIds.set(executed.operationId());
                    return !isRepetition || !idempotentOperationIds.get(executed.operationId());
                })
                .toList();
        HistoryChecker.checkHistory(history, firstExecutions);
    }

    private void startRequest(
            NodeProcess process,
            Operation operation,
            @Nullable LoadCommand command,
            Consumer<Operation.Answer> responder) {
        long timeoutMicros = environment.parameters().settings().requestTimeoutMicros();
        long deadlineMicros = process.getMonotonicMicros() + timeoutMicros;
        clientLoops
                .computeIfAbsent(
                        environment.random().choose(process.getLoops()), loop -> new ClientLoop(loop, timeoutMicros))
                .receiveRequest(
                        deadlineMicros,
                        () -> routeRequest(process, operation, command, deadlineMicros, responder),
                        () -> responder.accept(new Operation.Answer.Failed(Failure.EVENT_LOOP_BACKLOG)));
    }

    private void routeRequest(
            NodeProcess process,
            Operation operation,
            @Nullable LoadCommand command,
            long deadlineMicros,
            Consumer<Operation.Answer> responder) {
        if (command == null) {
            Operation.Request.Read read = (Operation.Request.Read) operation.getRequest();
            process.getLoop(operation.getFirstToken())
                    .execute(engine -> engine.read(
                            read.spans(), deadlineMicros, createCallback(Operation.Answer.RowsRead::new, responder)));
            return;
        }
        long[] tokens = command.getTokens();
        EngineLoop loop = process.getLoop(
                tokens.length == 1
                        ? tokens[0]
                        : selectors
                                .computeIfAbsent(process, _ -> new HomeTokenSelector())
                                .selectToken(tokens));
        loop.execute(engine -> {
            cluster.getCpuMeter().chargeWork(Work.COMMAND_SUBMISSION, 1);
            engine.submit(command, deadlineMicros, createCallback(Operation.Answer.Executed::new, responder));
        });
    }

    private static <T> Callback<T> createCallback(
            Function<T, Operation.Answer> toAnswer, Consumer<Operation.Answer> responder) {
        return new Callback<>() {
            @Override
            public void onSuccess(T result) {
                responder.accept(toAnswer.apply(result));
            }

            @Override
            public void onFailure(Failure failure) {
                responder.accept(new Operation.Answer.Failed(failure));
            }
        };
    }
}

package io.rondo.simulator.run;

import io.rondo.protocol.Engine;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.row.Span;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.EngineLoop;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Parameters;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.workload.History;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.RequestGenerator;
import io.rondo.simulator.workload.TestCommand;
import io.rondo.simulator.workload.VersionedCommand;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends operations to engines and records the answers. */
public final class Clients {
    private static final int MAX_PURCHASES_PER_BURST = 16;

    private final Cluster cluster;
    private final Environment environment;
    private final History history;
    private final Map<Operation, NodeProcess> unanswered = new LinkedHashMap<>();
    private boolean isRunning;

    public Clients(Cluster cluster, History history) {
        this.cluster = cluster;
        this.environment = cluster.getEnvironment();
        this.history = history;
    }

    public History getHistory() {
        return history;
    }

    /** Gives {@code operation} to the engine of {@code loop}, and runs {@code onAnswer} after its callback. */
    public void send(Operation operation, EngineLoop loop, Runnable onAnswer) {
        send(operation, loop, Long.MAX_VALUE, onAnswer);
    }

    /** The same with a deadline, on the monotonic clock of {@code loop}. */
    public void send(Operation operation, EngineLoop loop, long deadlineMicros, Runnable onAnswer) {
        environment.trace().log(operation, "is sent to " + loop, operation.getRequest());
        unanswered.put(operation, loop.getProcess());
        long schemaVersion = loop.getProcess().getMachine().getSchemaFence();
        boolean startsTtl = loop.getProcess().getMachine().getTtlDelayMicros() > 0;
        loop.execute(engine -> {
            switch (operation.getRequest()) {
                case Operation.Request.Submit(TestCommand command) ->
                    engine.submit(
                            new VersionedCommand(command, schemaVersion, startsTtl),
                            deadlineMicros,
                            createCallback(operation, Operation.Answer.Executed::new, onAnswer));
                case Operation.Request.Read(List<Span> spans) ->
                    engine.read(
                            spans, deadlineMicros, createCallback(operation, Operation.Answer.RowsRead::new, onAnswer));
            }
        });
    }

    /** Starts random closed-loop clients, which send about {@code operationCount} operations in {@code durationMicros}. */
    public void start(int operationCount, long durationMicros) {
        isRunning = true;
        RequestGenerator generator = new RequestGenerator(environment, history);
        int clientCount = (int) environment.random().nextLogUniform(2, 24);
        for (int index = 0; index < clientCount; index++) {
            runClient(generator, durationMicros * clientCount / operationCount);
        }
        // Only a cluster with several replica sets gives a transaction an anchor.
        Parameters parameters = environment.parameters();
        if (parameters.nodeCount() > parameters.replicationFactor()
                && parameters.tokens().size() > 2
                && environment.random().nextBoolean()) {
            runDrop(generator, durationMicros * MAX_PURCHASES_PER_BURST / operationCount);
        }
    }

    public void stop() {
        isRunning = false;
    }

    /** An operation without an answer whose process is still alive, or null. */
    public @Nullable Operation findUnanswered() {
        unanswered.values().removeIf(process -> !process.isAlive());
        return unanswered.isEmpty() ? null : unanswered.keySet().iterator().next();
    }

    /** Waits for a multiple of {@code intervalMicros} half of the time, so that clients collide in bursts. */
    private void runClient(RequestGenerator generator, long intervalMicros) {
        SeededRandom random = environment.random();
        long delayMicros = random.nextBoolean()
                ? intervalMicros - environment.getNowMicros() % intervalMicros
                : random.nextLong(2 * intervalMicros);
        environment.queue().schedule(delayMicros, () -> {
            if (isRunning) {
                sendRandomOperation(generator, () -> runClient(generator, intervalMicros), 4 * intervalMicros);
            }
        });
    }

    /** Sends one event loop at a time a burst of purchases, which it runs as a batch with an anchor. */
    private void runDrop(RequestGenerator generator, long intervalMicros) {
        SeededRandom random = environment.random();
        environment.queue().schedule(random.nextLong(2 * intervalMicros), () -> {
            if (!isRunning) {
                return;
            }
            List<NodeProcess> processes = cluster.getServingProcesses();
            if (!processes.isEmpty()) {
                EngineLoop loop = random.choose(random.choose(processes).getLoops());
                for (int count = random.nextInt(2, MAX_PURCHASES_PER_BURST + 1); count > 0; count--) {
                    send(generator.startPurchase(), loop, () -> {});
                }
            }
            runDrop(generator, intervalMicros);
        });
    }

    /** Runs {@code continuation} once: after the answer, or when the client's own timeout expires. */
    private void sendRandomOperation(RequestGenerator generator, Runnable continuation, long timeoutMicros) {
        List<NodeProcess> processes = cluster.getServingProcesses();
        if (processes.isEmpty()) {
            continuation.run();
            return;
        }
        SeededRandom random = environment.random();
        NodeProcess process = random.choose(processes);
        if (random.nextChance(0.1)) {
            random.choose(process.getLoops()).execute(Engine::scrubNextChunk);
        }
        Operation operation = generator.startOperation();
        EngineLoop loop = random.nextChance(0.25)
                ? random.choose(process.getLoops())
                : process.getLoop(operation.getFirstToken());
        long deadlineMicros = environment.getNowMicros() + timeoutMicros;
        environment.queue().schedule(timeoutMicros, () -> {
            if (!operation.isAnswered()) {
                continuation.run();
            }
        });
        send(operation, loop, () -> {
            if (environment.getNowMicros() < deadlineMicros) {
                continuation.run();
            }
        });
    }

    private <T> Callback<T> createCallback(
            Operation operation, Function<T, Operation.Answer> toAnswer, Runnable onAnswer) {
        return new Callback<>() {
            @Override
            public void onSuccess(T result) {
                complete(toAnswer.apply(result));
            }

            @Override
            public void onFailure(Failure failure) {
                complete(new Operation.Answer.Failed(failure));
            }

            private void complete(Operation.Answer answer) {
                environment.trace().log(operation, "receives", answer);
                history.complete(operation, answer);
                unanswered.remove(operation);
                onAnswer.run();
            }
        };
    }
}

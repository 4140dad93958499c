package io.rondo.simulator.run;

import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Parameters;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.RequestGenerator;

/** Checks that clocks can only slow requests. The other progress checks retry, and so accept any number of failures. */
public final class ClockCheck {
    private static final long YEAR_MICROS = 365L * 24 * 3600 * 1_000_000;
    private static final int JUMP_COUNT = 3;
    private static final int REQUESTS_PER_JUMP = 12;

    private ClockCheck() {}

    /** Requires that each request succeeds at its first attempt while clocks jump. {@code cluster} must be settled. */
    public static void checkAvailability(Cluster cluster, Clients clients) {
        Environment environment = cluster.getEnvironment();
        Parameters parameters = environment.parameters();
        SeededRandom random = environment.random();
        long intervalMicros = parameters.settings().barrierIntervalMicros();
        RequestGenerator generator = new RequestGenerator(environment, clients.getHistory());
        // A node that joined after a schema change would otherwise plan its first command for the old schema.
        for (Machine source : cluster.getMachines()) {
            cluster.getMachines().forEach(machine -> machine.raiseSchemaFence(source.getSchemaFence()));
        }
        environment.trace().log("check", "availability with wrong clocks");
        for (int index = 0; index < JUMP_COUNT * REQUESTS_PER_JUMP; index++) {
            if (index % REQUESTS_PER_JUMP == 0) {
                long maxOffsetMicros = random.nextBoolean() ? 20 * intervalMicros : YEAR_MICROS;
                cluster.getMachines()
                        .forEach(machine -> machine.setClockOffsetMicros(
                                random.nextInt(-1, 2) * random.nextLogUniform(intervalMicros, maxOffsetMicros)));
            }
            NodeProcess process = random.choose(cluster.getServingProcesses());
            // The outcome of one request can exceed the smallest limits on the unsynced journal.
            long maxUnsyncedBytes = parameters.settings().limits().maxUnsyncedBytes();
            environment
                    .queue()
                    .runUntil(
                            () -> process.getLoops().stream()
                                    .allMatch(loop -> loop.getUnsyncedBytes() <= maxUnsyncedBytes),
                            parameters.getProgressTimeoutMicros());
            Operation operation = generator.startOperation();
            clients.send(operation, random.choose(process.getLoops()), () -> {});
            environment.queue().runUntil(operation::isAnswered, parameters.getProgressTimeoutMicros());
            Invariant.PROGRESS.require(
                    operation.isSuccessful(), "%s fails although wrong clocks are the only fault", operation);
            environment.queue().runFor(random.nextLogUniform(1, 10 * intervalMicros));
        }
    }
}

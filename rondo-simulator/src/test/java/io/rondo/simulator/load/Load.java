package io.rondo.simulator.load;

import io.rondo.simulator.core.EventQueue;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.workload.Operation;
import java.util.ArrayDeque;
import java.util.Queue;

/** A generator, as one process of {@code rondo bench}: a closed loop of clients, or an open loop with a limit on its requests in flight. */
final class Load {
    private final LoadCluster cluster;
    private final EventQueue queue;
    private final SeededRandom random;
    private final Workload workload;
    private final Session session;
    private final Measurements measurements = new Measurements();
    private final Queue<Long> backlogStartMicros = new ArrayDeque<>();
    private final double ratePerSecond;
    private final long thinkMicros;
    private final long endMicros;
    private int idleClientCount;

    Load(Options options, LoadCluster cluster, long runMicros) {
        this.cluster = cluster;
        this.queue = cluster.getQueue();
        this.random = cluster.createRandom();
        this.workload = new Workload(options, cluster.getHistory(), random);
        this.session = new Session(cluster, random, options.getInt("resend", 0) == 1);
        this.ratePerSecond = options.getDouble("rate", 0);
        this.thinkMicros = options.getMillisAsMicros("think", 0);
        this.idleClientCount = options.getInt("clients", ratePerSecond > 0 ? Integer.MAX_VALUE : 256);
        long startMicros = options.getSecondsAsMicros("at", 0);
        this.endMicros = Math.min(runMicros, startMicros + options.getSecondsAsMicros("for", 1e6));
        if (ratePerSecond > 0) {
            queue.schedule(startMicros, this::addArrival);
        }
        for (; ratePerSecond == 0 && idleClientCount > 0; idleClientCount--) {
            queue.schedule(startMicros + random.nextLong(LoadSimulation.SECOND / 10), this::runClient);
        }
    }

    Measurements getMeasurements() {
        return measurements;
    }

    private boolean isRunning() {
        return cluster.getElapsedMicros() < endMicros;
    }

    private void runClient() {
        if (isRunning()) {
            sendRequest(cluster.getElapsedMicros(), () -> queue.schedule(thinkMicros, this::runClient));
        }
    }

    private void addArrival() {
        if (isRunning()) {
            backlogStartMicros.add(cluster.getElapsedMicros());
            sendBacklog();
            queue.schedule(Math.round(random.nextExponential() * 1e6 / ratePerSecond), this::addArrival);
        }
    }

    private void sendBacklog() {
        if (idleClientCount > 0 && !backlogStartMicros.isEmpty() && isRunning()) {
            idleClientCount--;
            sendRequest(backlogStartMicros.remove(), () -> {
                idleClientCount++;
                sendBacklog();
            });
        }
    }

    private void sendRequest(long startMicros, Runnable onAnswer) {
        Operation operation = workload.startOperation();
        session.send(operation, workload.getCommandBytes(), () -> {
            long nowMicros = cluster.getElapsedMicros();
            measurements.recordAnswer(
                    nowMicros,
                    nowMicros - startMicros,
                    operation.getAnswer() instanceof Operation.Answer.Failed failed ? failed.failure() : null);
            onAnswer.run();
        });
    }
}

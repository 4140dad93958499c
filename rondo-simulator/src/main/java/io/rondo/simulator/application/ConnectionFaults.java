package io.rondo.simulator.application;

import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.server.ClientSocket;
import io.rondo.simulator.server.SimulatedServer;
import io.rondo.simulator.server.SimulatedServers;
import java.util.List;
import java.util.stream.Stream;

/** Injects faults between drivers and nodes, each just as a write is sent. */
final class ConnectionFaults {
    /** Each run enables a random subset. */
    enum Kind {
        REQUESTS_STALLED,
        RESPONSES_STALLED,
        /** The connection breaks while the response is on its way, and both sides notice. */
        CONNECTION_RESET,
        /** The same, but the node notices only much later. */
        RESPONSE_LOST_UNNOTICED,
        /** The driver gives the connection up, and its frames reach the node afterwards. */
        REQUEST_AFTER_CLOSE,
        CONNECTIONS_DRAINED
    }

    private static final long MAX_STALL_MICROS = 4_000_000;

    private final Cluster cluster;
    private final SimulatedServers servers;
    private final Environment environment;
    private final SeededRandom random;
    private final List<Kind> kinds;
    private double probability;

    ConnectionFaults(Cluster cluster, SimulatedServers servers) {
        this.cluster = cluster;
        this.servers = servers;
        environment = cluster.getEnvironment();
        random = environment.random().split();
        kinds = Stream.generate(() -> random.choose(List.of(Kind.values())))
                .limit(random.nextInt(1, 6))
                .toList();
    }

    void start() {
        probability = random.nextLogUniform(5, 100) / 1000.0;
    }

    /** Returns once all stalled frames have arrived. */
    void stopAndAwaitFrames() {
        probability = 0;
        environment.queue().runFor(MAX_STALL_MICROS);
    }

    void onWrite(ClientSocket socket) {
        if (!random.nextChance(probability)) {
            return;
        }
        Kind kind = random.choose(kinds);
        long roundMicros = environment.parameters().getRoundMicros();
        long stallMicros = random.nextLogUniform(4 * roundMicros, MAX_STALL_MICROS);
        environment.trace().log("socket", "has fault, duration:", kind, stallMicros);
        cluster.countEvent(kind, 1);
        switch (kind) {
            case REQUESTS_STALLED -> socket.stallRequests(stallMicros);
            case RESPONSES_STALLED -> socket.stallResponses(stallMicros);
            case CONNECTION_RESET ->
                environment.queue().schedule(random.nextLong(3 * roundMicros), () -> socket.close(0));
            case RESPONSE_LOST_UNNOTICED -> {
                socket.stallResponses(stallMicros);
                environment.queue().schedule(random.nextLong(stallMicros), () -> socket.close(MAX_STALL_MICROS));
            }
            case REQUEST_AFTER_CLOSE -> {
                socket.stallRequests(stallMicros);
                environment
                        .queue()
                        .schedule(
                                random.nextLong(roundMicros),
                                () -> socket.close(random.nextLogUniform(1, MAX_STALL_MICROS)));
            }
            case CONNECTIONS_DRAINED -> {
                SimulatedServer server = servers.findListening(random.choose(cluster.getMachines()));
                if (server != null) {
                    server.drainConnections();
                }
            }
        }
    }
}

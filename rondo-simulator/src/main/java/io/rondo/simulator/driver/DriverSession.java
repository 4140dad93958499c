package io.rondo.simulator.driver;

import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Trace;
import io.rondo.simulator.server.ClientSocket;
import io.rondo.simulator.server.SimulatedServer;
import io.rondo.simulator.server.SimulatedServers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The driver of one application process, with a connection to each node that serves. */
public final class DriverSession {
    private static final long RECONNECTION_INTERVAL_MICROS = 100_000;

    private final Cluster cluster;
    private final Environment environment;
    private final SimulatedServers servers;
    private final int number;
    private final DriverOptions options;
    private final Consumer<ClientSocket> writeListener;
    private final Map<String, String> startupOptions = new TreeMap<>();
    private final Map<Machine, DriverConnection> connections = new LinkedHashMap<>();
    private final Map<String, byte[]> preparedIds = new TreeMap<>();

    /** gocql keeps the preparations of each node apart. */
    private final Map<Machine, Set<String>> preparedTextsByMachine = new HashMap<>();

    private long lastTimestamp;
    private boolean isClosed;

    /** @param writeListener is told of each socket just before a write is sent on it */
    public DriverSession(
            Cluster cluster,
            SimulatedServers servers,
            int number,
            DriverOptions options,
            Consumer<ClientSocket> writeListener) {
        this.cluster = cluster;
        this.environment = cluster.getEnvironment();
        this.servers = servers;
        this.number = number;
        this.options = options;
        this.writeListener = writeListener;
        if (!options.kind().driverName.isEmpty()) {
            startupOptions.put("DRIVER_NAME", options.kind().driverName);
        }
        if (options.kind().sendsClientId()) {
            startupOptions.put("CLIENT_ID", new UUID(environment.random().nextLong(), number).toString());
        }
    }

    /** Connects to each node that serves, now and periodically until {@link #close}. */
    public void keepConnected() {
        if (isClosed) {
            return;
        }
        connections.values().removeIf(DriverConnection::isClosed);
        for (Machine machine : cluster.getMachines()) {
            SimulatedServer server = servers.findListening(machine);
            if (server != null && !connections.containsKey(machine)) {
                DriverConnection connection = new DriverConnection(this, machine, server);
                connections.put(machine, connection);
                connection.startHandshake(startupOptions, () -> prepareInBackground(connection));
            }
        }
        environment
                .queue()
                .schedule(environment.random().nextAround(RECONNECTION_INTERVAL_MICROS), this::keepConnected);
    }

    /** All drivers but gocql do this for a node that they had marked as down. */
    private void prepareInBackground(DriverConnection connection) {
        if (options.kind() != DriverKind.GOCQL && environment.random().nextBoolean()) {
            preparedIds.keySet().forEach(text -> connection.prepareStatement(text, _ -> {}));
        }
    }

    /** Passes the request to {@code callback} once the application has its result or an error. */
    public void execute(Call call, Consumer<DriverRequest> callback) {
        new DriverRequest(this, call, callback).start();
    }

    public void close() {
        isClosed = true;
        connections.values().forEach(connection -> connection.getSocket().close(0));
    }

    public DriverOptions getOptions() {
        return options;
    }

    public boolean hasUnansweredFrames() {
        return connections.values().stream().anyMatch(DriverConnection::hasUnansweredFrames);
    }

    public int countUsableConnections() {
        return createQueryPlan().size();
    }

    Cluster getCluster() {
        return cluster;
    }

    Trace getTrace() {
        return environment.trace();
    }

    void reportWrite(DriverConnection connection) {
        writeListener.accept(connection.getSocket());
    }

    /** The connected nodes, in the order in which a request tries them. */
    Queue<Machine> createQueryPlan() {
        List<Machine> machines = new ArrayList<>(connections.keySet());
        machines.removeIf(machine -> findConnection(machine) == null);
        Collections.shuffle(machines, environment.random());
        return new ArrayDeque<>(machines);
    }

    @Nullable
    DriverConnection findConnection(Machine machine) {
        DriverConnection connection = connections.get(machine);
        return connection != null && connection.isUsable() ? connection : null;
    }

    /** Null if the driver must prepare {@code text} before it executes it on {@code machine}. */
    byte @Nullable [] findPreparedId(Machine machine, String text) {
        return options.kind() == DriverKind.GOCQL && !getPreparedTexts(machine).contains(text)
                ? null
                : preparedIds.get(text);
    }

    void setPreparedId(Machine machine, String text, byte[] preparedId) {
        preparedIds.put(text, preparedId);
        getPreparedTexts(machine).add(text);
    }

    void evictPreparation(Machine machine, String text) {
        getPreparedTexts(machine).remove(text);
    }

    private Set<String> getPreparedTexts(Machine machine) {
        return preparedTextsByMachine.computeIfAbsent(machine, _ -> new HashSet<>());
    }

    long getWallMicros() {
        return Trace.START_WALL_MICROS + environment.getNowMicros() + options.clockOffsetMicros();
    }

    /** gocql reads the clock. The others never repeat a value, and the clock of Node.js has milliseconds. */
    long createTimestamp() {
        lastTimestamp = switch (options.kind()) {
            case GOCQL -> getWallMicros();
            case NODE_JS -> Math.max(lastTimestamp + 1, getWallMicros() / 1000 * 1000);
            case JAVA, PYTHON -> Math.max(lastTimestamp + 1, getWallMicros());
        };
        return lastTimestamp;
    }

    @Override
    public String toString() {
        return options.kind().name().toLowerCase(Locale.ROOT) + number;
    }
}

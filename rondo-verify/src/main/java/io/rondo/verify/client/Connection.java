package io.rondo.verify.client;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.NoNodeAvailableException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.metadata.Node;
import io.rondo.client.RondoClient;
import io.rondo.verify.history.Attempt;
import io.rondo.verify.workload.Call;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A session of the stock driver with default settings, except that it also connects to other datacenters; the client library on it, and the numbering of the nodes. */
public final class Connection implements AutoCloseable {
    private static final int MAX_NODES_PER_REMOTE_DATACENTER = 1000;

    private final Supplier<Map<Integer, InetSocketAddress>> members;
    private final CqlSession session;
    private final RondoClient library;
    private volatile BooleanSupplier allowsSpeculation = () -> true;

    /** Connects to {@code members}, which gives the current nodes by number. */
    public Connection(Supplier<Map<Integer, InetSocketAddress>> members, String datacenter) {
        this.members = members;
        session = CqlSession.builder()
                .addContactPoints(members.get().values())
                .withLocalDatacenter(datacenter)
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withInt(
                                DefaultDriverOption.LOAD_BALANCING_DC_FAILOVER_MAX_NODES_PER_REMOTE_DC,
                                MAX_NODES_PER_REMOTE_DATACENTER)
                        .withBoolean(
                                DefaultDriverOption.LOAD_BALANCING_DC_FAILOVER_ALLOW_FOR_LOCAL_CONSISTENCY_LEVELS, true)
                        .startProfile(Call.SPECULATIVE_PROFILE)
                        .withString(
                                DefaultDriverOption.SPECULATIVE_EXECUTION_POLICY_CLASS,
                                "ConstantSpeculativeExecutionPolicy")
                        .withInt(DefaultDriverOption.SPECULATIVE_EXECUTION_MAX, 3)
                        .withDuration(DefaultDriverOption.SPECULATIVE_EXECUTION_DELAY, Duration.ofMillis(2))
                        .endProfile()
                        .build())
                .build();
        try {
            library = RondoClient.create(session);
        } catch (RuntimeException e) {
            session.close();
            throw e;
        }
    }

    CqlSession getSession() {
        return session;
    }

    RondoClient getLibrary() {
        return library;
    }

    Set<Integer> getMembers() {
        return members.get().keySet();
    }

    public boolean isConnectedToAllMembers() {
        return getMembers().stream().allMatch(node -> findConnectedNode(node).isPresent());
    }

    /** A random member that the driver is connected to, or {@link Attempt#ANY_NODE} if there is none. */
    int chooseNode(RandomGenerator random) {
        List<Integer> connected = getMembers().stream()
                .filter(node -> findConnectedNode(node).isPresent())
                .toList();
        return connected.isEmpty() ? Attempt.ANY_NODE : connected.get(random.nextInt(connected.size()));
    }

    Set<Integer> getNumbers(Set<Node> nodes) {
        return members.get().entrySet().stream()
                .filter(member -> nodes.stream().anyMatch(node -> hasAddress(node, member.getValue())))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Executes {@code statement} with {@code node} as its coordinator, under the driver's default timeout. */
    List<Row> executeAt(int node, Statement<?> statement) {
        Node coordinator =
                node == Attempt.ANY_NODE ? null : findConnectedNode(node).orElseThrow(NoNodeAvailableException::new);
        Statement<?> allowed = allowsSpeculation.getAsBoolean() ? statement : statement.setExecutionProfileName(null);
        return session.execute(allowed.setNode(coordinator).setTimeout(null)).all();
    }

    /** While {@code condition} is false, statements ignore {@link Call#SPECULATIVE_PROFILE}. The driver still resends them. */
    public void limitSpeculation(BooleanSupplier condition) {
        allowsSpeculation = condition;
    }

    @Override
    public void close() {
        library.close();
        session.closeAsync();
    }

    private Optional<Node> findConnectedNode(int number) {
        InetSocketAddress address = members.get().get(number);
        return session.getMetadata().getNodes().values().stream()
                .filter(node -> node.getOpenConnections() > 0 && hasAddress(node, address))
                .findFirst();
    }

    private static boolean hasAddress(Node node, @Nullable InetSocketAddress address) {
        return node.getEndPoint().resolve().equals(address);
    }
}

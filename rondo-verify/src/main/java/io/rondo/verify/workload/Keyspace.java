package io.rondo.verify.workload;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import com.datastax.oss.driver.api.core.type.codec.TypeCodecs;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The keyspace of one run. Every table has the partition key {@code id bigint}. */
public final class Keyspace {
    /** A node that has just started compiles its parser on the first statement. */
    private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(30);

    private final CqlSession session;
    private final String name;
    private final AtomicLong lastId = new AtomicLong();
    private final Map<String, PreparedStatement> statusByTable = new ConcurrentHashMap<>();
    private final PreparedStatement statusByTransactionId;

    public Keyspace(CqlSession session, String name) {
        this.session = session;
        this.name = name;
        session.execute(createStatement(
                "CREATE KEYSPACE $ WITH replication = {'class': 'NetworkTopologyStrategy', 'replication_factor': 3}"));
        statusByTransactionId = prepareStatement("SELECT status FROM system.transactions WHERE id = ?");
    }

    public String getName() {
        return name;
    }

    public Set<String> getTableNames() {
        return statusByTable.keySet();
    }

    /** Needs an archive. */
    public void enableChangeFeeds() {
        getTableNames()
                .forEach(table -> session.execute(createStatement("ALTER TABLE $." + table + " WITH cdc = true")));
    }

    /** Binds the text and values of {@code statement} to the equal tables of the keyspace {@code copyName}. */
    public BoundStatement bindToCopy(BoundStatement statement, String copyName) {
        BoundStatement copy = prepareStatement(
                        statement.getPreparedStatement().getQuery().replace(name, copyName))
                .bind();
        for (int index = 0; index < statement.size(); index++) {
            copy = copy.setBytesUnsafe(index, statement.getBytesUnsafe(index));
        }
        return copy;
    }

    /** A number that no other request or partition of the run has, so that workloads share no token. */
    public long allocateId() {
        return lastId.incrementAndGet();
    }

    List<Long> allocateIds(int count) {
        return Stream.generate(this::allocateId).limit(count).toList();
    }

    /** Creates {@code table}, unless another workload has. */
    void createTable(String table, String columns) {
        createTable(table, columns, "");
    }

    /** Creates {@code table} as a migration of the equal one of {@code source}, which is in the same cluster. */
    void migrateTable(String table, String columns, Keyspace source, int rowsPerSecond) {
        String hosts = session.getMetadata().getNodes().values().stream()
                .map(node -> ((InetSocketAddress) node.getEndPoint().resolve()).getHostString())
                .collect(Collectors.joining(","));
        createTable(
                table,
                columns,
                " WITH migration = {'source': '%s', 'keyspace': '%s', 'rows_per_second': %d}"
                        .formatted(hosts, source.name, rowsPerSecond));
    }

    /** Creates a keyspace for the source of a migration. */
    Keyspace createSource() {
        return new Keyspace(session, name + "_source");
    }

    private void createTable(String table, String columns, String options) {
        if (!statusByTable.containsKey(table)) {
            session.execute(createStatement("CREATE TABLE $." + table + " (id bigint, " + columns + ")" + options));
            statusByTable.put(
                    table, prepareStatement("SELECT transaction_status(?) FROM $." + table + " WHERE id = ?"));
        }
    }

    /** Runs {@code cql} outside the recorded history. */
    CompletableFuture<?> executeAsync(String cql) {
        return session.executeAsync(createStatement(cql)).toCompletableFuture();
    }

    /** Runs {@code statements} outside the recorded history. */
    void executeAll(List<BoundStatement> statements) {
        statements.stream()
                .map(statement -> session.executeAsync(statement.setTimeout(SETUP_TIMEOUT))
                        .toCompletableFuture())
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Prepares {@code cql}, in which {@code $} stands for the keyspace. */
    PreparedStatement prepareStatement(String cql) {
        return session.prepare(createStatement(cql));
    }

    /** Binds a status query for {@code call}, in a random one of its two forms and on a random token. */
    public BoundStatement bindStatusQuery(Call call, UUID requestId, RandomGenerator random) {
        if (random.nextBoolean()) {
            return requireNonNull(statusByTable.get(call.table()))
                    .bind(requestId, call.partitions().getFirst());
        }
        long partition = call.partitions().get(random.nextInt(call.partitions().size()));
        return statusByTransactionId.bind(getToken(partition) + ":" + requestId);
    }

    long getToken(long partition) {
        TokenMap tokenMap = getTokenMap();
        return Long.parseLong(tokenMap.format(tokenMap.newToken(encodeKey(partition))));
    }

    public Set<Node> getReplicas(long partition) {
        return getTokenMap().getReplicas(name, encodeKey(partition));
    }

    private TokenMap getTokenMap() {
        return session.getMetadata().getTokenMap().orElseThrow();
    }

    public ByteBuffer encodeKey(long partition) {
        return requireNonNull(
                TypeCodecs.BIGINT.encode(partition, session.getContext().getProtocolVersion()));
    }

    private SimpleStatement createStatement(String cql) {
        return SimpleStatement.newInstance(cql.replace("$", name)).setTimeout(SETUP_TIMEOUT);
    }
}

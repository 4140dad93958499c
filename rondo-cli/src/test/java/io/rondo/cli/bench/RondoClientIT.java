package io.rondo.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.config.DriverExecutionProfile;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import io.rondo.cli.TestCluster;
import io.rondo.client.ClientOptions;
import io.rondo.client.ReplicaFirstPolicy;
import io.rondo.client.RondoClient;
import io.rondo.client.TransactionId;
import io.rondo.client.TransactionStatus;
import io.rondo.client.UnknownOutcomeException;
import io.rondo.client.Write;
import io.rondo.client.WriteResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(180)
class RondoClientIT {
    private static final AtomicInteger NEXT_DROP = new AtomicInteger();
    private static TestCluster cluster;

    private final int drop = NEXT_DROP.getAndIncrement();
    private CqlSession session;
    private RondoClient client;
    private PreparedStatement subtract;
    private PreparedStatement select;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
        cluster.start("");
        try (CqlSession session = cluster.connect(1)) {
            session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
            session.execute("CREATE TABLE game.drops (id int PRIMARY KEY, stock int)");
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void openClient() {
        session = cluster.connect(1);
        client = RondoClient.create(session);
        subtract = session.prepare("UPDATE game.drops SET stock = stock - ? WHERE id = ? IF stock > 0");
        select = session.prepare("SELECT stock FROM game.drops WHERE id = ?");
    }

    @AfterEach
    void closeClient() {
        client.close();
        session.close();
    }

    @Test
    void writeWithTheRoutingKeyOfAnotherPartitionIsRefused() {
        var statement = session.prepare("INSERT INTO game.drops (id, stock) VALUES (?, 1)")
                .bind(drop)
                .setRoutingKey(ByteBuffer.allocate(Integer.BYTES).putInt(0, -1));

        assertThatThrownBy(() -> client.write(client.newWrite(statement))).hasMessageContaining("routing key");
        assertThat(client.read(select.bind(drop))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            set<text> | {'é', 'b', 'ab', 'a'}
            map<int, frozen<set<double>>> | {1: {2, -1.5}, -1: {0.5, -3}}
            set<tuple<decimal, varint>> | {(10, 1), (9.5, 300), (9.50, -1), (9.5, null)}
            list<frozen<set<frozen<list<date>>>>> | [{['2020-01-01', '1960-01-01'], ['2020-01-01'], ['1960-01-01']}]
            set<uuid> | {f0000000-0000-4000-8000-000000000000, 10000000-0000-4000-8000-000000000000, 00000000-0001-1000-8000-000000000000, f0000000-0000-1000-8000-000000000000}
            set<timeuuid> | {00000000-0000-1000-8001-000000000000, 00000000-0000-1000-80f0-000000000000}
            tuple<int, int> | 0x0000000400000001fffffffe
            tuple<frozen<set<tinyint>>, int, int> | 0x0000000e0000000200000001020000000101fffffffe
            set<tuple<tinyint, int>> | 0x00000002000000050000000101000000090000000101ffffffff
            set<boolean> | 0x0000000200000001020000000101
            set<float> | 0x00000002000000047fc0000000000004bf800000
            set<double> | 0x00000002000000087ff800000000000000000008bff0000000000000
            """)
    void writesAPartitionKeyWithUnsortedElements(String type, String literal) {
        String table = "game.matches" + drop;
        session.execute(
                "CREATE TABLE %s (id int, players frozen<%s>, PRIMARY KEY ((id, players)))".formatted(table, type));
        PreparedStatement insert =
                session.prepare("INSERT INTO " + table + " (id, players) VALUES (?, ?) IF NOT EXISTS");
        TypeCodec<Object> codec = CodecRegistry.DEFAULT.codecFor(
                insert.getVariableDefinitions().get(1).getType());
        ByteBuffer players = literal.startsWith("0x")
                ? ByteUtils.fromHexString(literal)
                : codec.encode(codec.parse(literal), ProtocolVersion.V4);

        Write write = client.newWrite(
                BatchStatement.newInstance(BatchType.LOGGED, insert.bind(1).setBytesUnsafe(1, players)));

        assertThat(client.write(write).applied()).isTrue();
        assertThat(write.id().token())
                .isEqualTo(session.execute("SELECT token(id, players) FROM " + table)
                        .one()
                        .getLong(0));
    }

    @Test
    void replicaFirstPolicyPlansEachReplicaOnceAndSkipsADeadOne() {
        setStock(7);
        DriverConfigLoader config = DriverConfigLoader.programmaticBuilder()
                .withClass(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, ReplicaFirstPolicy.class)
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(30))
                .build();
        try (CqlSession routed =
                cluster.createSessionBuilder(1).withConfigLoader(config).build()) {
            BoundStatement read = routed.prepare(select.getQuery()).bind(drop).setIdempotent(true);
            assertThat(new ArrayList<>(routed.getContext()
                            .getLoadBalancingPolicy(DriverExecutionProfile.DEFAULT_NAME)
                            .newQueryPlan(read, routed)))
                    .containsExactlyInAnyOrderElementsOf(
                            routed.getMetadata().getNodes().values());
            cluster.run("kill --node 3");
            try {
                for (int index = 0; index < 20; index++) {
                    assertThat(routed.execute(read).one().getInt(0)).isEqualTo(7);
                }
            } finally {
                cluster.run("restart --node 3");
            }
        }
    }

    @Test
    void concurrentBuyersGetExactlyTheStockAndTheirStatusesAgree() {
        setStock(100);
        List<Write> writes = Stream.generate(this::createSale).limit(200).toList();

        List<CompletableFuture<WriteResult>> results = writes.stream()
                .map(write -> client.writeAsync(write).toCompletableFuture())
                .toList();

        assertThat(results).filteredOn(result -> result.join().applied()).hasSize(100);
        assertThat(readStock()).isZero();
        for (int index = 0; index < writes.size(); index++) {
            assertThat(client.getStatus(
                            TransactionId.parse(writes.get(index).id().toString())))
                    .isEqualTo(
                            results.get(index).join().applied()
                                    ? TransactionStatus.APPLIED
                                    : TransactionStatus.NOT_APPLIED);
        }
    }

    @Test
    void storedWriteHasOneEffectThroughEveryNode() {
        setStock(1);
        Write write = createSale();

        for (Node node : session.getMetadata().getNodes().values()) {
            assertThat(client.write(new Write(write.id(), write.statement().setNode(node)))
                            .applied())
                    .isTrue();
        }

        assertThat(readStock()).isZero();
        assertThatThrownBy(() -> client.write(new Write(write.id(), subtract.bind(2, drop))))
                .isInstanceOf(InvalidQueryException.class);
    }

    @Test
    void statusQueryAbortsAWriteThatWasNotSent() {
        setStock(1);
        Write write = createSale();

        assertThat(client.getStatus(write.id())).isEqualTo(TransactionStatus.ABORTED);

        assertThatThrownBy(() -> client.write(write)).hasMessageContaining("ABORTED");
        assertThat(readStock()).isOne();
    }

    @Test
    void transactionReportsWhetherItsConditionWasTrue() {
        setStock(1);
        PreparedStatement transaction = session.prepare("""
                BEGIN TRANSACTION
                  LET item = (SELECT stock FROM game.drops WHERE id = :id);
                  IF item.stock > 0 THEN
                    UPDATE game.drops SET stock -= 1 WHERE id = :id;
                  END IF
                COMMIT TRANSACTION""");

        assertThat(client.write(client.newWrite(transaction.bind().setInt("id", drop)))
                        .applied())
                .isTrue();
        assertThat(client.write(client.newWrite(transaction.bind().setInt("id", drop)))
                        .applied())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"kill, restart", "pause, resume"})
    void callersSeeNoErrorWhenANodeFails(String fault, String repair) throws InterruptedException {
        int initialStock = 1_000_000_000;
        setStock(initialStock);
        AtomicInteger saleCount = new AtomicInteger();
        AtomicBoolean stopped = new AtomicBoolean();
        List<CompletableFuture<Void>> callers = Stream.generate(() -> CompletableFuture.runAsync(
                        () -> {
                            while (!stopped.get()) {
                                assertThat(client.write(createSale()).applied()).isTrue();
                                int acknowledgedCount = saleCount.incrementAndGet();
                                assertThat(readStock()).isLessThanOrEqualTo(initialStock - acknowledgedCount);
                            }
                        },
                        Thread::startVirtualThread))
                .limit(16)
                .toList();
        try {
            waitForSales(saleCount, callers);
            cluster.run(fault + " --node 2");
            waitForSales(saleCount, callers);
            stopped.set(true);
            callers.forEach(CompletableFuture::join);
        } finally {
            stopped.set(true);
            cluster.run(repair + " --node 2");
        }

        assertThat(readStock()).isEqualTo(initialStock - saleCount.get());
    }

    @Test
    void unknownOutcomeIsResolvedOnceAMajorityIsBack() {
        setStock(5);
        Write write = createSale();
        try (RondoClient shortTimeoutClient =
                RondoClient.create(session, new ClientOptions(Duration.ofMillis(15), Duration.ofSeconds(1)))) {
            cluster.run("pause --node 2,3");
            assertThatThrownBy(() -> shortTimeoutClient.write(write)).isInstanceOf(UnknownOutcomeException.class);
        } finally {
            cluster.run("resume --node 2,3");
        }

        TransactionStatus status = client.getStatus(write.id());

        assertThat(status).isIn(TransactionStatus.APPLIED, TransactionStatus.ABORTED);
        assertThat(readStock()).isEqualTo(status == TransactionStatus.APPLIED ? 4 : 5);
    }

    @Test
    void outcomeIsDefiniteWhileAMajorityIsUpButLate() {
        setStock(5);
        try (RondoClient shortTimeoutClient =
                RondoClient.create(session, new ClientOptions(Duration.ofMillis(15), Duration.ofSeconds(1)))) {
            CompletableFuture<TransactionStatus> status;
            cluster.run("disk-delay --all --ms 3600000");
            try {
                status = shortTimeoutClient.getStatusAsync(createSale().id()).toCompletableFuture();
                assertThatThrownBy(() -> status.get(7, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            } finally {
                cluster.run("heal");
            }

            assertThat(status.join()).isEqualTo(TransactionStatus.ABORTED);
        }
    }

    private static void waitForSales(AtomicInteger saleCount, List<CompletableFuture<Void>> callers)
            throws InterruptedException {
        int targetCount = saleCount.get() + 500;
        while (saleCount.get() < targetCount && callers.stream().noneMatch(CompletableFuture::isDone)) {
            Thread.sleep(10);
        }
    }

    private void setStock(int stock) {
        client.write(client.newWrite(session.prepare("INSERT INTO game.drops (id, stock) VALUES (?, ?)")
                .bind(drop, stock)));
    }

    private Write createSale() {
        return client.newWrite(subtract.bind(1, drop));
    }

    private int readStock() {
        return client.read(select.bind(drop)).getFirst().getInt(0);
    }
}

package io.rondo.server.client;

import static io.rondo.server.client.NativeProtocolTest.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import io.rondo.cql.priority.LowPriorityScheduler;
import io.rondo.cql.request.RequestProcessor;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Short statements that expand to much memory or computation. */
@Timeout(180)
class StatementExpansionTest {
    private static final String LONG_SELECTOR = "count(" + "to_json(".repeat(21) + "%1$s" + ")".repeat(22);

    private TestCluster cluster;
    private TestCluster.TestNode node;
    private RawClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
        node = cluster.nodes.getFirst();
        client = RawClient.start(node.address);
        client.createTestTable();
        client.query("INSERT INTO ks.t (k, v) VALUES (1, 'x')");
    }

    @AfterEach
    void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @Test
    void appliedTransactionIsAnsweredWhileOtherStatementsHoldTheWorkingMemory() throws Exception {
        client.query("INSERT INTO ks.t (k, v) VALUES (2, '" + "x".repeat(400_000) + "')");
        Object environment = ReflectionSupport.tryToReadFieldValue(
                        RequestProcessor.class.getDeclaredField("environment"), cluster.nodes.getFirst().processor)
                .get();
        Object memory = ReflectionSupport.tryToReadFieldValue(
                        environment.getClass().getDeclaredField("workingMemory"), environment)
                .get();
        long[] usedBytesByPool = (long[])
                ReflectionSupport.tryToReadFieldValue(memory.getClass().getDeclaredField("usedBytesByPool"), memory)
                        .get();
        LongConsumer addUsedBytes = byteCount -> {
            synchronized (memory) {
                usedBytesByPool[1] += byteCount;
            }
        };
        addUsedBytes.accept(Runtime.getRuntime().maxMemory());
        try {
            assertThat(
                            client.query(
                                    "BEGIN TRANSACTION SELECT v FROM ks.t WHERE k = 2; DELETE FROM ks.t WHERE k = 1; COMMIT TRANSACTION"))
                    .isInstanceOf(Rows.class);
        } finally {
            addUsedBytes.accept(-Runtime.getRuntime().maxMemory());
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT [%s] FROM ks.t WHERE k = 2 | v | 2000 | computed value",
                "SELECT (%s) FROM ks.t WHERE k = 2 | v | 2000 | computed value",
                "SELECT %s FROM ks.t WHERE k = 2 | max(v) | 2000 | aggregates of a row",
                "SELECT JSON %s FROM ks.t WHERE k = 2 | v | 2000 | result row",
                "SELECT %s FROM ks.t WHERE k = 2 | v + v + v + v + v | 1 | computed value",
                "BEGIN TRANSACTION LET a = (SELECT * FROM ks.t WHERE k = 2); SELECT %s; IF a IS NULL THEN DELETE FROM ks.t WHERE k = 2; END IF COMMIT TRANSACTION | a.v | 2000 | result"
            })
    void copiesOfALargeColumnAreRefusedAtTheirLimit(String format, String selector, int count, String quantity)
            throws IOException {
        client.query("INSERT INTO ks.t (k, v) VALUES (2, '" + "x".repeat(4_000_000) + "')");

        assertError(client.query(format.formatted(repeat(selector, count))), ErrorCode.INVALID, quantity);
        assertThat(client.query("SELECT " + repeat("count(v)", 100) + ", " + repeat("max(v)", 10) + " FROM ks.t"))
                .isInstanceOf(Rows.class);
    }

    @ParameterizedTest
    @CsvSource({"column_name, system_schema.columns", "v, ks.t WHERE k = 1", "v, ks.t"})
    void longComputationDelaysNoOtherRequestAndEndsWithItsConnection(String column, String source) throws Exception {
        LowPriorityScheduler computations = node.lowPriority.getComputationScheduler();
        try (RawClient guest = RawClient.start(node.address)) {
            guest.send(RawClient.encode(
                    1, new Query("SELECT " + repeat(LONG_SELECTOR.formatted(column), 2500) + " FROM " + source)));
            awaitJobCount(computations, 1);

            assertThat(client.query("SELECT key FROM system.local")).isInstanceOf(Rows.class);
            assertThat(client.query("SELECT k FROM ks.t" + " ".repeat(10_000))).isInstanceOf(Rows.class);
        }
        awaitJobCount(computations, 0);
    }

    @Test
    void longComputationTimesOut() throws Exception {
        client.send(RawClient.encode(
                1,
                new Query("SELECT " + repeat(LONG_SELECTOR.formatted("column_name"), 2500)
                        + " FROM system_schema.columns")));
        awaitJobCount(node.lowPriority.getComputationScheduler(), 1);

        cluster.monotonicOffsetMicros.addAndGet(61_000_000);

        assertError(client.receive().message, ErrorCode.READ_TIMEOUT, "timed out");
    }

    @Test
    void longFilterOfATransactionLeavesTheEventLoop() throws Exception {
        client.query("CREATE TABLE ks.lists (k int, c int, v list<int>, PRIMARY KEY (k, c))");
        client.query("UPDATE ks.lists SET v = [1] WHERE k = 1 AND c IN (" + repeat("%d", 2000) + ")");
        LowPriorityScheduler computations = node.lowPriority.getComputationScheduler();
        Semaphore resumption = new Semaphore(0);
        computations.createExecutor().execute(resumption::acquireUninterruptibly);

        client.send(
                RawClient.encode(
                        1,
                        new Query(
                                "BEGIN TRANSACTION SELECT c FROM ks.lists WHERE k = 1"
                                        + " AND v CONTAINS 1".repeat(2000)
                                        + " ALLOW FILTERING; UPDATE ks.lists SET v = v + [2] WHERE k = 1 AND c = 0; COMMIT TRANSACTION")));
        awaitJobCount(computations, 2);
        resumption.release();

        assertThat(((Rows) client.receive().message).getData()).hasSize(2000);
        Rows rows = (Rows) client.query("SELECT collection_count(v) FROM ks.lists WHERE k = 1 AND c = 0");
        assertThat(rows.getData().element().getFirst().getInt()).isEqualTo(2);
    }

    @Test
    void writeThatStartsAgainAppliesOnce() throws IOException {
        client.query("CREATE TABLE ks.lists (k int PRIMARY KEY, v list<int>)");
        String element = "collection_count([" + "to_json(".repeat(20) + "'x'" + ")".repeat(20) + "])";

        assertThat(client.query("UPDATE ks.lists SET v = v + [" + element + "] WHERE k = 1").opcode)
                .isEqualTo(Opcode.RESULT);
        assertError(
                client.query("UPDATE ks.lists SET v = v + [" + repeat(element, 1000) + "] WHERE k = 1"),
                ErrorCode.INVALID,
                "estimated CPU time");

        Rows rows = (Rows) client.query("SELECT collection_count(v) + " + element + " FROM ks.lists");
        assertThat(rows.getData().element().getFirst().getInt()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "BEGIN BATCH %s APPLY BATCH | INSERT INTO ks.wide JSON ?; | 90",
                "SELECT * FROM ks.wide %s | ; | 2500"
            })
    void preparedStatementsOnAWideTableStayWithinTheirCache(String format, String part, int count) throws IOException {
        client.query("CREATE TABLE ks.wide (k int PRIMARY KEY, " + repeat("c%d int", 1023) + ")");
        long startBytes = measureUsedHeap();

        for (int index = 1; index <= count; index++) {
            assertThat(client.call(new Prepare(format.formatted(part.repeat(index)))))
                    .isInstanceOf(Prepared.class);
        }

        assertThat(measureUsedHeap() - startBytes).isLessThan(128 << 20);
    }

    @Test
    void descriptionOfTheResultColumnsIsLimited() throws IOException {
        client.query("CREATE TYPE ks.wide (" + repeat("f".repeat(500) + "%d int", 2000) + ")");
        client.query("CREATE TABLE ks.typed (k int PRIMARY KEY, u frozen<wide>)");

        assertError(
                client.query("SELECT " + repeat("u", 4000) + " FROM ks.typed"),
                ErrorCode.INVALID,
                "description of the columns");
        assertError(
                client.call(
                        new Prepare("SELECT k FROM ks.typed WHERE u IN (" + repeat("?", 4000) + ") ALLOW FILTERING")),
                ErrorCode.INVALID,
                "bind markers");
    }

    private static String repeat(String format, int count) {
        return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(","));
    }

    /** The timeout is below the one of a read, which would also end the job. */
    private static void awaitJobCount(LowPriorityScheduler scheduler, int expectedCount) {
        Awaitility.await().atMost(Duration.ofSeconds(30)).until(() -> scheduler.getRunnableJobCount() == expectedCount);
    }

    private static long measureUsedHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}

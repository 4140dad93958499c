package io.rondo.server.client;

import static io.rondo.server.client.NativeProtocolTest.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.result.Rows;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Blocks the node's only low-priority thread, and checks which requests wait for it. */
@Timeout(60)
class ExpensiveRequestTest {
    private static final String MANY_KEYS =
            "(11,12,13,14,15,16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31,32,33,34,35,36,37,38,39,40)";

    private final Semaphore resumption = new Semaphore(0);
    private TestCluster cluster;
    private TestCluster.TestNode node;
    private RawClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
        node = cluster.nodes.getFirst();
        client = RawClient.start(node.address);
        client.createTestTable();
        client.query("INSERT INTO ks.t (k, v) VALUES (1, '" + "x".repeat(500_000) + "')");
    }

    @AfterEach
    void stopCluster() throws Exception {
        resumption.release();
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT JSON * FROM ks.t WHERE k = %s | 1 | 2",
                "UPDATE ks.t SET v = null WHERE k = %s IF v = null | 1 | 2",
                "SELECT * FROM ks.t WHERE k IN %s | " + MANY_KEYS + " | (2)",
                "DELETE FROM ks.t WHERE k IN %s | " + MANY_KEYS + " | (2)",
                "SELECT count(*) FROM ks.t %s | LIMIT 1 | WHERE k = 2"
            })
    void cheapRequestOvertakesExpensiveOneOfItsConnection(String format, String expensiveArgument, String cheapArgument)
            throws Exception {
        client.query(format.formatted(expensiveArgument));
        blockLowPriorityThread();

        client.send(RawClient.encode(1, new Query(format.formatted(expensiveArgument))));
        client.send(RawClient.encode(2, new Query(format.formatted(cheapArgument))));
        assertThat(client.receive()).extracting("streamId", "message.opcode").containsExactly(2, Opcode.RESULT);
        resumption.release();
        assertThat(client.receive()).extracting("streamId", "message.opcode").containsExactly(1, Opcode.RESULT);
    }

    @Test
    void overdueWriteIsRefusedAndNotApplied() throws Exception {
        queueExpensiveWrite();
        cluster.schedulerNanos.addAndGet(TestCluster.MAX_WAIT.plusSeconds(1).toNanos());
        resumption.release();

        assertError(client.receive().message, ErrorCode.OVERLOADED, "until its deadline; nothing was applied");
        assertThat(((Rows) client.query("SELECT * FROM ks.t WHERE k = 11")).getData())
                .isEmpty();
    }

    @Test
    void waitForAJobShortensTheWaitInTheDatabase() throws Exception {
        queueExpensiveWrite();
        long latestDeadlineMicros =
                node.processor.getClock().getMonotonicMicros() + TestCluster.MAX_WAIT.toNanos() / 1000;
        cluster.monotonicOffsetMicros.addAndGet(50_000_000);
        resumption.release();

        assertThat(client.receive().message.opcode).isEqualTo(Opcode.RESULT);
        assertThat(cluster.lastDeadlineMicros)
                .isBetween(latestDeadlineMicros - 20_000_000, latestDeadlineMicros + 20_000_000);
    }

    @Test
    void queuedRequestOfAClosedConnectionIsDropped() throws Exception {
        AtomicInteger operationCount = new AtomicInteger();
        cluster.interceptor = (_, _) -> operationCount.incrementAndGet();
        queueExpensiveWrite();
        node.loop.stop();
        resumption.release();

        node.awaitLowPriorityJobs();
        assertThat(operationCount).hasValue(0);
    }

    private void queueExpensiveWrite() throws Exception {
        blockLowPriorityThread();
        client.send(RawClient.encode(1, new Query("UPDATE ks.t SET v = 'y' WHERE k IN " + MANY_KEYS)));
        while (node.scheduler.getRunnableJobCount() < 2) {
            Thread.sleep(1);
        }
    }

    private void blockLowPriorityThread() throws InterruptedException {
        CountDownLatch blocked = new CountDownLatch(1);
        node.scheduler.createExecutor().execute(() -> {
            blocked.countDown();
            resumption.acquireUninterruptibly();
        });
        blocked.await();
    }
}

package io.rondo.server.client;

import static io.rondo.server.client.NativeProtocolTest.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A request that waits must not see the effect of a later {@code USE} or {@code PREPARE} on its connection. */
@Timeout(60)
class WaitingRequestTest {
    private static final int MAX_WAITING_BYTES = 50_000;
    private static final int BURST_REQUEST_COUNT = 3 * RequestIntake.REQUESTS_PER_ITERATION;
    /** The requests of a connection with fewer unanswered ones never wait. */
    private static final int UNANSWERED_REQUEST_COUNT = 8;

    private final Semaphore resumption = new Semaphore(0);
    private TestCluster cluster;
    private TestCluster.TestNode node;
    private RawClient client;

    @BeforeEach
    void startCluster() throws IOException {
        Duration timeout = TestCluster.MAX_WAIT;
        cluster = new TestCluster(
                1,
                new ClientLimits(
                        8,
                        1 << 20,
                        1 << 20,
                        1 << 30,
                        4096,
                        MAX_WAITING_BYTES,
                        timeout,
                        timeout,
                        timeout,
                        Duration.ZERO));
        node = cluster.nodes.getFirst();
        client = RawClient.start(node.address);
        client.createTestTable();
    }

    @AfterEach
    void stopCluster() throws Exception {
        resumption.release();
        client.close();
        cluster.close();
    }

    /** The burst exceeds the memory of the intake, which therefore starts the newest request first. */
    @Test
    void writeKeepsTheKeyspaceOfItsArrival() throws IOException {
        client.query("CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy'}");
        client.query("CREATE TABLE other.t (k int PRIMARY KEY, v text)");
        client.query("USE ks");
        AtomicInteger operationCount = new AtomicInteger();
        cluster.interceptor = (operation, _) -> {
            while (node.lowPriority.getMetadataScheduler().getRunnableJobCount() > 0) {
                LockSupport.parkNanos(1_000_000);
            }
            if (operationCount.incrementAndGet() > UNANSWERED_REQUEST_COUNT) {
                operation.run();
            }
        };
        ByteArrayOutputStream burst = new ByteArrayOutputStream();
        for (int index = 0; index < BURST_REQUEST_COUNT; index++) {
            burst.writeBytes(RawClient.encode(index, new Query("INSERT INTO t (k) VALUES (" + index + ")")));
        }
        burst.writeBytes(RawClient.encode(BURST_REQUEST_COUNT, new Query("USE other")));

        node.loop.execute(resumption::acquireUninterruptibly);
        client.send(burst.toByteArray());
        resumption.release();
        List<Message> responses = new ArrayList<>();
        while (responses.size() < BURST_REQUEST_COUNT + 1 - UNANSWERED_REQUEST_COUNT) {
            responses.add(client.receive().message);
        }

        assertThat(responses)
                .filteredOn(response -> response.opcode == Opcode.ERROR)
                .isNotEmpty()
                .allSatisfy(response -> assertError(response, ErrorCode.OVERLOADED, "event loop"));
        assertThat(((Rows) client.query("SELECT k FROM other.t LIMIT 1")).getData())
                .isEmpty();
    }

    /** The client would decode the rows with the columns from before the change. */
    @Test
    void largeRequestKeepsThePreparedVersionOfItsArrival() throws IOException {
        client.query("CREATE TABLE ks.blobs (k blob PRIMARY KEY, v text)");
        Prepare prepare = new Prepare("SELECT * FROM ks.blobs WHERE k = ?");
        byte[] id = ((Prepared) client.call(prepare)).preparedQueryId;
        client.query("ALTER TABLE ks.blobs ADD a int");
        QueryOptions options = new QueryOptions(
                ConsistencyLevel.ONE,
                List.of(ByteBuffer.allocate(40_000)),
                Map.of(),
                true,
                -1,
                null,
                ConsistencyLevel.SERIAL,
                QueryOptions.NO_DEFAULT_TIMESTAMP,
                null,
                QueryOptions.NO_NOW_IN_SECONDS);

        node.scheduler.createExecutor().execute(resumption::acquireUninterruptibly);
        client.send(RawClient.encode(2, new Execute(id, options)));
        assertThat(client.call(prepare)).isInstanceOf(Prepared.class);
        resumption.release();

        assertError(client.receive().message, ErrorCode.UNPREPARED, "prepare");
    }
}

package io.rondo.server.client;

import static io.rondo.server.client.LoginTestBase.assertError;
import static io.rondo.server.client.LoginTestBase.runStatement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.response.result.Rows;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Indexes after {@code recover-range}. */
class IndexLossTest {
    private static final String CREATE = "CREATE UNIQUE INDEX names ON ks.t (v)";
    private static final String LOOKUP = "SELECT k FROM ks.t WHERE v = 'a'";
    private static final String CLAIM = "INSERT INTO ks.t (k, v) VALUES (2, 'b')";
    private static final String REFUSAL = "index names may have lost entries";

    private TestCluster cluster;
    private RawClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
        client = RawClient.start(cluster.nodes.getFirst().address);
        client.createTestTable();
        runStatement(client, "INSERT INTO ks.t (k, v) VALUES (1, 'a')");
    }

    @AfterEach
    void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @Test
    void indexRefusesQueriesAndClaimsUntilItIsCreatedAgain() throws IOException {
        runStatement(client, CREATE);
        runStatement(client, "INSERT INTO ks.t (k, v) VALUES (3, 'c')");

        cluster.latestLossMicros = 1000;

        assertError(client.query(LOOKUP), ErrorCode.INVALID, REFUSAL);
        assertError(client.query(CLAIM), ErrorCode.INVALID, REFUSAL);
        runStatement(client, "UPDATE ks.t USING TTL 1000 SET v = 'a' WHERE k = 1");
        runStatement(client, "DELETE FROM ks.t WHERE k = 3");
        runStatement(client, "DROP INDEX ks.names");
        runStatement(client, CREATE);
        assertIndexServes(1);

        cluster.latestLossMicros = 2000;

        assertError(client.query(LOOKUP), ErrorCode.INVALID, REFUSAL);
        runStatement(client, "TRUNCATE ks.t");
        assertIndexServes(0);
    }

    @Test
    void schemaKeepsTheRefusalForAClusterWithoutTheLoss() throws IOException {
        runStatement(client, CREATE);
        long version = cluster.nodes.getFirst().getLocalNode().schemaVersion();
        cluster.latestLossMicros = 1000;

        await().atMost(Duration.ofSeconds(60)).until(() -> {
            cluster.nodes.getFirst().processor.resumeBackgroundWork();
            return cluster.nodes.getFirst().getLocalNode().schemaVersion() > version;
        });
        cluster.latestLossMicros = 0;

        assertError(client.query(LOOKUP), ErrorCode.INVALID, REFUSAL);
        assertError(client.query(CLAIM), ErrorCode.INVALID, REFUSAL);
    }

    @Test
    void buildStartsAgainAfterALoss() throws IOException {
        AtomicInteger commandCount = new AtomicInteger();
        cluster.resultInterceptor = delivery -> {
            commandCount.incrementAndGet();
            cluster.latestLossMicros = 1000;
            delivery.run();
        };

        runStatement(client, CREATE);

        assertThat(commandCount).as("the backfills of the only row").hasValue(2);
        assertIndexServes(1);
    }

    private void assertIndexServes(int expectedRowCount) throws IOException {
        assertThat(((Rows) client.query(LOOKUP)).getData()).hasSize(expectedRowCount);
        runStatement(client, CLAIM);
    }
}

package io.rondo.server.client;

import static io.rondo.server.client.LoginTestBase.assertError;
import static io.rondo.server.client.LoginTestBase.runStatement;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BackgroundScanTest {
    @Test
    void scanSharesNoThreadWithExpensiveRequests() throws IOException, InterruptedException {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        try (TestCluster cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
                RawClient client = RawClient.start(cluster.nodes.getFirst().address)) {
            client.createTestTable();
            runStatement(client, "INSERT INTO ks.t (k, v) VALUES (1, 'a')");
            cluster.nodes.getFirst().scheduler.createExecutor().execute(release::join);

            assertError(client.query("ALTER TABLE ks.t ALTER v CHECK v != 'a'"), ErrorCode.INVALID, "k = 1 violates");
        } finally {
            release.complete(true);
        }
    }
}

package io.rondo.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.uuid.Uuids;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.response.AuthSuccess;
import com.datastax.oss.protocol.internal.response.Result;
import io.rondo.testing.KnownBug;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OpenSecurityBugsTest {
    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private RawClient admin;

    @AutoClose
    private RawClient user;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(2, TestCluster.DEFAULT_LIMITS, true);
        cluster.nodes.getFirst().accessControl.setSuperuser("admin", "secret").join();
        admin = logIn(cluster.nodes.getFirst(), "admin");
        admin.createTestTable();
        admin.query("CREATE TABLE ks.wallets (k int PRIMARY KEY)");
        admin.query("CREATE ROLE app WITH PASSWORD = 'secret' AND LOGIN = true");
        admin.query("GRANT MODIFY ON ks.t TO app");
        user = logIn(cluster.nodes.getLast(), "app");
    }

    @Test
    void roleCannotAbortTheRequestOfAnotherRole() throws IOException {
        UUID id = Uuids.timeBased();
        String insert = "INSERT INTO ks.wallets (k) VALUES (1) USING REQUEST_ID ";
        assertThat(admin.query(insert + Uuids.timeBased())).isInstanceOf(Result.class);
        user.query("SELECT transaction_status(" + id + ") FROM ks.t WHERE k = 1");

        Message response = admin.query(insert + id);

        KnownBug.expectFailure("K14", () -> assertThat(response).isInstanceOf(Result.class));
    }

    @Test
    void revocationAppliesOnANodeThatMissedIt() throws IOException {
        assertThat(admin.query("REVOKE MODIFY ON ks.t FROM app")).isInstanceOf(Result.class);

        Message response = user.query("INSERT INTO ks.t (k) VALUES (1)");

        KnownBug.expectFailure("K15", () -> assertThat(response).isNotInstanceOf(Result.class));
    }

    private static RawClient logIn(TestCluster.TestNode node, String role) throws IOException {
        RawClient client = RawClient.start(node.address);
        assertThat(client.call(new AuthResponse(UTF_8.encode("\0" + role + "\0secret"))))
                .isInstanceOf(AuthSuccess.class);
        return client;
    }
}

package io.rondo.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.response.AuthSuccess;
import com.datastax.oss.protocol.internal.response.Error;
import com.datastax.oss.protocol.internal.response.Result;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Two nodes that require a login. The second learns of no change of the schema or the roles unless it asks. */
abstract class LoginTestBase {
    private final List<RawClient> clients = new ArrayList<>();
    TestCluster cluster;
    RawClient admin;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(2, TestCluster.DEFAULT_LIMITS, true);
        cluster.spreadsSchema = false;
        cluster.nodes.getFirst().accessControl.setSuperuser("admin", "secret").join();
        admin = logIn(cluster.nodes.getFirst(), "admin");
        admin.createTestTable();
    }

    @AfterEach
    void stopCluster() throws Exception {
        for (RawClient client : clients) {
            client.close();
        }
        cluster.close();
    }

    /** Returns a connection of the new role to the second node. */
    RawClient createRole(String role, String... grants) throws IOException {
        runStatement(admin, "CREATE ROLE " + role + " WITH PASSWORD = 'secret' AND LOGIN = true");
        for (String grant : grants) {
            runStatement(admin, "GRANT " + grant + " TO " + role);
        }
        return logIn(cluster.nodes.getLast(), role);
    }

    RawClient logIn(TestCluster.TestNode node, String role) throws IOException {
        RawClient client = openConnection(node);
        assertThat(client.call(createCredentials(role))).isInstanceOf(AuthSuccess.class);
        return client;
    }

    RawClient openConnection(TestCluster.TestNode node) throws IOException {
        clients.add(RawClient.start(node.address));
        return clients.getLast();
    }

    static AuthResponse createCredentials(String role) {
        return new AuthResponse(UTF_8.encode("\0" + role + "\0secret"));
    }

    static void runStatement(RawClient client, String statement) throws IOException {
        assertThat(client.query(statement)).isInstanceOf(Result.class);
    }

    static void assertError(Message response, int code, String text) {
        assertThat(response).isInstanceOfSatisfying(Error.class, error -> {
            assertThat(error.message).contains(text);
            assertThat(error.code).isEqualTo(code);
        });
    }
}

package io.rondo.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.protocol.api.Failure;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationTest extends LoginTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO ks.t (k) VALUES (1)",
                "SELECT * FROM ks.t WHERE k = 1",
                "SELECT * FROM ks.t",
                "SELECT transaction_status(now()) FROM ks.t WHERE k = 1",
                "TRUNCATE ks.t",
                "DROP TABLE ks.t"
            })
    void revokedGrantIsRefusedByANodeThatMissedTheChange(String statement) throws IOException {
        RawClient user = createRole("app", "ALL ON ks.t");

        runStatement(admin, "REVOKE ALL ON ks.t FROM app");

        assertError(user.query(statement), ErrorCode.UNAUTHORIZED, "Role 'app' has no");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REVOKE admin FROM app", "DROP ROLE app", "ALTER ROLE app WITH LOGIN = false"})
    void changedRoleIsRefusedByANodeThatMissedTheChange(String change) throws IOException {
        RawClient user = createRole("app", "admin");

        runStatement(admin, change);

        assertError(user.query("SELECT * FROM ks.t"), ErrorCode.UNAUTHORIZED, "Role 'app'");
    }

    @Test
    void nodeThatCannotLearnOfAGrantIsUnavailable() throws IOException {
        RawClient user = createRole("app");
        assertError(user.query("SELECT * FROM ks.t"), ErrorCode.UNAUTHORIZED, "no SELECT");
        cluster.nodes.getLast().rolesRegister.isAvailable = false;

        runStatement(admin, "GRANT SELECT ON ks.t TO app");

        assertError(user.query("SELECT * FROM ks.t"), ErrorCode.UNAVAILABLE, "");
    }

    @Test
    void oldPasswordIsRefusedByANodeThatMissedTheChange() throws IOException {
        createRole("app");

        runStatement(admin, "ALTER ROLE app WITH PASSWORD = 'new'");

        Message response = openConnection(cluster.nodes.getLast()).call(createCredentials("app"));
        assertError(response, ErrorCode.AUTH_ERROR, "incorrect");
    }

    @Test
    void loginNeedsTheMajorityOfSomeRange() throws IOException {
        TestCluster.TestNode node = cluster.nodes.getFirst();
        node.rolesRegister.isAvailable = false;
        logIn(node, "admin");

        cluster.interceptor = (_, callback) -> callback.onFailure(Failure.UNAVAILABLE);
        RawClient client = openConnection(node);
        client.send(RawClient.encode(1, createCredentials("admin")));

        assertThat(client.isClosedByServer()).isTrue();
    }

    @Test
    void revocationAndItsRepetitionFailUntilEveryMajorityHasTheFence() throws IOException {
        createRole("app", "ALL ON ks.t");
        cluster.schemaCoverage = () -> cluster.monotonicOffsetMicros.addAndGet(9_000_000) < 0;

        assertError(admin.query("REVOKE ALL ON ks.t FROM app"), ErrorCode.WRITE_TIMEOUT, "has not confirmed");
        assertError(admin.query("REVOKE ALL ON ks.t FROM app"), ErrorCode.WRITE_TIMEOUT, "has not confirmed");
    }

    @Test
    void firstSuperuserLeavesTheSchemaUnwrittenForARestore() throws Exception {
        try (TestCluster empty = new TestCluster(1, TestCluster.DEFAULT_LIMITS, true)) {
            TestCluster.TestNode node = empty.nodes.getFirst();

            node.processor
                    .findRoleCommands()
                    .orElseThrow()
                    .setSuperuser("admin", "secret")
                    .join();

            assertThat(node.schemaRegister.getCached().version()).isZero();
        }
    }
}

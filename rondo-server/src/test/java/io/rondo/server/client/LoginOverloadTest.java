package io.rondo.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.protocol.internal.request.AuthResponse;
import io.rondo.cql.StoredValue;
import io.rondo.cql.auth.Identity;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.syntax.RoleStatement;
import io.rondo.cql.syntax.StatementParser;
import io.rondo.cql.system.SystemSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoginOverloadTest {
    private TestCluster cluster;
    private TestCluster.TestNode node;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS, true);
        node = cluster.nodes.getFirst();
    }

    @AfterEach
    void stopCluster() throws InterruptedException {
        cluster.close();
    }

    @Test
    void fullHashQueueClosesTheConnectionWithoutAnError() throws IOException {
        cluster.hashExecutor = _ -> {};
        boolean isQueueFull = false;
        while (!isQueueFull) {
            isQueueFull = node.accessControl.setSuperuser("admin", "secret").isDone();
        }

        try (RawClient client = RawClient.start(node.address)) {
            client.send(RawClient.encode(1, new AuthResponse(ByteBuffer.wrap("\0admin\0secret".getBytes(UTF_8)))));
            assertThat(client.isClosedByServer()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE ROLE other WITH PASSWORD = 'new'", "ALTER ROLE guest WITH PASSWORD = 'new'"})
    void roleWithoutGrantsCannotFillTheHashQueue(String cql) throws IOException {
        node.accessControl.setSuperuser("admin", "secret").join();
        try (RawClient admin = RawClient.start(node.address)) {
            admin.call(new AuthResponse(UTF_8.encode("\0admin\0secret")));
            admin.query("CREATE ROLE guest WITH PASSWORD = 'secret' AND LOGIN = true");
        }
        Identity guest =
                node.accessControl.logIn("guest", "secret", () -> false).join();
        RoleStatement statement = (RoleStatement) StatementParser.parse(cql).statement();
        cluster.hashExecutor = _ -> {};

        for (int count = 0; count < 300; count++) {
            var _ = node.accessControl.execute(
                    statement, guest, SystemSchema.createScope(Schema.EMPTY, null), StoredValue.Guard.NONE);
        }

        assertThat(node.accessControl.setSuperuser("admin", "other")).isNotDone();
    }

    @Test
    void passwordOfAnAbandonedLoginIsNotChecked() {
        assertThatThrownBy(node.accessControl.logIn("admin", "wrong", () -> false)::join)
                .hasMessageContaining("incorrect");
        assertThatThrownBy(node.accessControl.logIn("admin", "wrong", () -> true)::join)
                .hasMessageContaining("overloaded");
    }
}

package io.rondo.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.protocol.internal.request.AuthResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

    @Test
    void passwordOfAnAbandonedLoginIsNotChecked() {
        assertThatThrownBy(node.accessControl.logIn("admin", "wrong", () -> false)::join)
                .hasMessageContaining("incorrect");
        assertThatThrownBy(node.accessControl.logIn("admin", "wrong", () -> true)::join)
                .hasMessageContaining("overloaded");
    }
}

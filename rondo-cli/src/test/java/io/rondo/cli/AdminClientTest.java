package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.Address;
import io.rondo.server.backup.RestoreRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AdminClientTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void largeRequestTimesOutIfTheNodeDoesNotRead() throws IOException {
        try (ServerSocket pausedNode = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            Address address = new Address("127.0.0.1", pausedNode.getLocalPort());
            RestoreRequest request = new RestoreRequest(new byte[16 << 20]);

            assertThatIOException()
                    .isThrownBy(() -> new AdminClient(null).runQuickOperation(address, "restore/write", request))
                    .withCauseInstanceOf(SocketTimeoutException.class);
        }
    }
}

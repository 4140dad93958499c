package io.rondo.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.rondo.membership.state.Address;
import io.rondo.server.fault.FaultInjector;
import io.rondo.server.loop.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LinkTest {
    @Test
    void closedConnectionLeavesFramesWaitingForThePendingOne() throws IOException, InterruptedException {
        CompletableFuture<Boolean> isConnected = new CompletableFuture<>();
        EventLoop loop = new EventLoop("loop", isConnected::completeExceptionally);
        loop.start();
        // The listener never answers, so the link's own attempt stays pending.
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Address address = new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
            Link link =
                    new Link(loop, new Connector(null, new FaultInjector(null, address.host())), address, new Owner());
            loop.execute(() -> {
                link.startMessage().writeBytes(new byte[1 << 20]);
                // The next message finishes the full frame, which then waits for the connection.
                link.startMessage();
                Connection closed = new Connection(new EmbeddedChannel());
                closed.close();
                link.attach(closed);
                isConnected.complete(link.isConnected());
            });
            assertThat(isConnected).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(false);
        }
        loop.stop();
    }

    private static final class Owner implements Link.Owner {
        @Override
        public Handshake createHandshake() {
            return Handshake.createAnonymous(Handshake.Status.READY);
        }

        @Override
        public boolean onHandshake(Connection connection, Handshake answer) {
            return false;
        }
    }
}

package io.rondo.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import io.rondo.server.config.Addresses;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DriverEventIT {
    /** gocql closes its connections to each node that is announced as down. */
    @Test
    void isolatedNodeDoesNotAnnounceTheMajorityAsDown(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("");
            try (Socket majority = registerListener(cluster.getHost(1));
                    Socket isolated = registerListener(cluster.getHost(3))) {
                cluster.run("partition --nodes 3");

                await().atMost(TestCluster.TIMEOUT)
                        .until(() -> !readDownEvents(majority).isEmpty());
                await().atMost(TestCluster.TIMEOUT)
                        .until(() ->
                                cluster.getStatus(3).nodes().stream().allMatch(node -> node.id() == 3 || !node.isUp()));
                cluster.run("heal");

                assertThat(readDownEvents(isolated)).hasSizeLessThan(2);
            }
        }
    }

    private static Socket registerListener(String host) throws IOException {
        Socket socket = new Socket(host, Addresses.CLIENT_PORT);
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        sendRequest(socket, Opcode.STARTUP, "\0\1\0\13CQL_VERSION\0\0053.0.0");
        sendRequest(socket, Opcode.REGISTER, "\0\1\0\15STATUS_CHANGE");
        return socket;
    }

    private static Set<String> readDownEvents(Socket socket) throws IOException {
        return sendRequest(socket, Opcode.OPTIONS, "");
    }

    /** Returns the bodies of the DOWN events that precede the response. */
    private static Set<String> sendRequest(Socket socket, int opcode, String body) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(9 + body.length())
                        .put(new byte[] {4, 0, 0, 0, (byte) opcode})
                        .putInt(body.length())
                        .put(body.getBytes(ISO_8859_1))
                        .array());
        DataInputStream input = new DataInputStream(socket.getInputStream());
        Set<String> downEvents = new HashSet<>();
        while (true) {
            input.skipNBytes(4);
            int receivedOpcode = input.readByte();
            String receivedBody = new String(input.readNBytes(input.readInt()), ISO_8859_1);
            if (receivedOpcode != Opcode.EVENT) {
                assertThat(receivedOpcode).as(receivedBody).isNotEqualTo(Opcode.ERROR);
                return downEvents;
            } else if (receivedBody.contains("DOWN")) {
                downEvents.add(receivedBody);
            }
        }
    }
}

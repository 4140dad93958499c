package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cli.TestCluster.CommandResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RondoCommandTest {
    @Test
    void adminCommandUsesThePortInItsHost() throws IOException {
        try (Socket notListening = new Socket()) {
            notListening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            String host = "127.0.0.1:" + notListening.getLocalPort();

            assertThat(TestCluster.runRondo("admin", "status", "--host", host).err())
                    .contains(host + ": Connection refused");
        }
    }

    @Test
    void namesAMissingTlsFile(@TempDir Path directory) {
        CommandResult result = TestCluster.runRondo("admin", "status", "--tls-directory", directory.toString());

        assertThat(result.exitCode()).isOne();
        assertThat(result.err()).contains(directory.resolve("ca.crt") + ": no such file or directory");
    }
}

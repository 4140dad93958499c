package io.rondo.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.server.config.Addresses;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FatalErrorIT {
    /** Runs a command with a native exit handler that never returns, like RocksDB's during a compaction. */
    static final class BlockedExitLauncher {
        private BlockedExitLauncher() {}

        @SuppressWarnings("restricted")
        public static void main(String[] arguments) throws Throwable {
            Linker linker = Linker.nativeLinker();
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("on_exit"), FunctionDescriptor.ofVoid(ADDRESS, ADDRESS))
                    .invokeExact(linker.defaultLookup().findOrThrow("pause"), MemorySegment.NULL);
            RondoCommand.main(arguments);
        }
    }

    /** The peer port opens after the storage. */
    @Test
    void nodeThatFailsWithOpenStorageRunsNoNativeExitHandler(@TempDir Path directory) throws Exception {
        Path logFile = directory.resolve("node.log");
        try (TestCluster cluster = new TestCluster(directory);
                ServerSocket _ = new ServerSocket(Addresses.PEER_PORT, 1, InetAddress.ofLiteral(cluster.getHost(1)))) {
            Process node = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "@" + Path.of(System.getProperty("rondo.home"), "bin", "node.options"),
                            "-Xmx256m",
                            "--class-path=" + System.getProperty("java.class.path"),
                            BlockedExitLauncher.class.getName(),
                            "node",
                            "--address=" + cluster.getHost(1),
                            "--zone=z1",
                            "--data-directory=" + directory.resolve("data"),
                            "--set=loop_count=1",
                            "--set=storage_memory_bytes=16MiB")
                    .redirectErrorStream(true)
                    .redirectOutput(logFile.toFile())
                    .start();
            try {
                assertThat(node.waitFor(Duration.ofMinutes(1)))
                        .as("the node has exited")
                        .isTrue();
                assertThat(logFile).content().contains("cannot listen on");
                assertThat(node.exitValue()).isOne();
            } finally {
                node.destroyForcibly();
            }
        }
    }
}

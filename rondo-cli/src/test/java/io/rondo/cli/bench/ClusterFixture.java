package io.rondo.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import io.rondo.cli.RondoCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A local cluster of three nodes. */
record ClusterFixture(Path directory, String firstHost) implements AutoCloseable {
    record Output(int exitCode, String out, String err) {}

    static ClusterFixture start(Path directory, String firstHost) {
        ClusterFixture cluster = new ClusterFixture(directory, firstHost);
        try {
            cluster.runClusterCommand("start", "--base-address", firstHost, "--profile", "small");
        } catch (AssertionError e) {
            cluster.close();
            throw e;
        }
        return cluster;
    }

    static Output runCommand(List<String> arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = RondoCommand.createCommandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(arguments.toArray(String[]::new));
        return new Output(exitCode, out.toString(), err.toString());
    }

    void runClusterCommand(String command, String... options) {
        List<String> arguments = new ArrayList<>(List.of("cluster", command, "--dir", directory.toString()));
        arguments.addAll(List.of(options));
        Output output = runCommand(arguments);
        assertThat(output.exitCode()).as(output.err()).isZero();
    }

    /** Opens a session whose own timeout is too long to hide a missing hedge. */
    CqlSession openSession() {
        return CqlSession.builder()
                .addContactPoint(new InetSocketAddress(firstHost, 9042))
                .withLocalDatacenter("dc1")
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofMinutes(1))
                        .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                        .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                        .build())
                .build();
    }

    @Override
    public void close() {
        runClusterCommand("kill", "--all");
    }
}

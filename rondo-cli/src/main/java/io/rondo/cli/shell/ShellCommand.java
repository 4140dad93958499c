package io.rondo.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import io.rondo.cli.CommandException;
import io.rondo.cli.LoginOptions;
import io.rondo.server.config.Addresses;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "shell",
        description = "Run CQL at a prompt, or from an argument, a file or standard input.",
        footer = "%n" + Shell.HELP)
public final class ShellCommand implements Callable<Integer> {

    /** What the JVM puts in place of the bytes of an argument that it cannot decode. */
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    @Spec
    private CommandSpec spec;

    @Option(names = "--host", paramLabel = "HOST", description = "Any node of the cluster.")
    private String host = "127.0.0.1";

    @Option(names = "--port", paramLabel = "PORT", description = "The CQL port.")
    private int port = Addresses.CLIENT_PORT;

    @Option(
            names = {"-k", "--keyspace"},
            paramLabel = "NAME",
            description = "The initial keyspace.")
    private @Nullable String keyspace;

    @Mixin
    private LoginOptions login;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "The timeout of each request.")
    private int timeoutSeconds = 30;

    @Option(names = "--json", description = "Print each row as a JSON object on its own line.")
    private boolean printsJson;

    @ArgGroup
    private Source source = new Source();

    private static final class Source {
        @Option(
                names = {"-e", "--execute"},
                paramLabel = "CQL",
                description = "Run these statements and exit.")
        private @Nullable String text;

        @Option(
                names = {"-f", "--file"},
                paramLabel = "FILE",
                description = "Run the statements in this UTF-8 file and exit.")
        private @Nullable Path file;
    }

    @Override
    public Integer call() throws IOException {
        String script = readScript();
        try (CqlSession session = connect()) {
            PrintWriter output = spec.commandLine().getOut();
            PrintWriter errors = spec.commandLine().getErr();
            Shell shell = new Shell(session, new ResultPrinter(output, printsJson), output, errors);
            if (script == null) {
                new Prompt(shell, session, errors).run();
            } else {
                shell.runScript(script);
            }
        }
        return 0;
    }

    /** The statements to run, or null if the user is to type them. */
    private @Nullable String readScript() throws IOException {
        if (source.text != null && source.text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            throw new CommandException("--execute is not text in the locale's encoding; pass a UTF-8 file with --file");
        }
        if (source.text != null || (source.file == null && LoginOptions.findTerminal() != null)) {
            return source.text;
        }
        byte[] bytes = source.file == null ? System.in.readAllBytes() : Files.readAllBytes(source.file);
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException e) {
            throw new CommandException("the script is not UTF-8 text; save it with that encoding", e);
        }
    }

    private CqlSessionBuilder createBuilder() {
        return CqlSession.builder()
                .addContactPoint(new InetSocketAddress(host, port))
                .withKeyspace(keyspace == null ? null : CqlIdentifier.fromCql(keyspace))
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                        // Rondo ignores the level, but an export from Cassandra must not read a stale replica.
                        .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "LOCAL_QUORUM")
                        .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "DcInferringLoadBalancingPolicy")
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(timeoutSeconds))
                        .withDuration(DefaultDriverOption.METADATA_SCHEMA_WINDOW, Duration.ofMillis(1))
                        .withStringList(DefaultDriverOption.METADATA_SCHEMA_REFRESHED_KEYSPACES, List.of())
                        .withInt(DefaultDriverOption.NETTY_IO_SIZE, 2)
                        .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                        .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                        .build());
    }

    private CqlSession connect() throws IOException {
        try {
            return login.createConfigurer().apply(createBuilder()).build();
        } catch (DriverException | IllegalArgumentException e) {
            throw new CommandException(
                    "cannot connect to " + host + ":" + port + ": "
                            + login.createAdvice().describeFailure(e),
                    e);
        }
    }
}

package io.rondo.drivertests;

import static com.datastax.oss.driver.api.core.config.DefaultDriverOption.NETTY_TIMER_TICK_DURATION;
import static com.datastax.oss.driver.api.core.config.DefaultDriverOption.PROTOCOL_VERSION;
import static com.datastax.oss.driver.api.core.config.DefaultDriverOption.RETRY_POLICY_CLASS;
import static com.datastax.oss.driver.api.core.config.DefaultDriverOption.SPECULATIVE_EXECUTION_DELAY;
import static com.datastax.oss.driver.api.core.config.DefaultDriverOption.SPECULATIVE_EXECUTION_MAX;
import static com.datastax.oss.driver.api.core.config.DefaultDriverOption.SPECULATIVE_EXECUTION_POLICY_CLASS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.config.ProgrammaticDriverConfigLoaderBuilder;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import io.rondo.plugin.ExactlyOnceSession;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;

/** The Java driver's agent. resends/agent.py describes its arguments and input. */
public final class Agent {
    private final CqlSession session;
    private final Map<String, PreparedStatement> statements = new HashMap<>();

    private Agent(CqlSession session, Path statementsFile) throws IOException {
        this.session = session;
        for (String line : Files.readAllLines(statementsFile)) {
            String[] kindAndText = line.split(" ", 2);
            statements.put(kindAndText[0], session.prepare(kindAndText[1]));
        }
    }

    public static void main(String[] arguments) throws IOException {
        InetSocketAddress address = new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1]));
        try (CqlSession session = openSession(address, List.of(arguments[2].split(",", -1)));
                ExecutorService threads = Executors.newCachedThreadPool()) {
            UnaryOperator<String> commands = arguments[2].contains("outcomes")
                    ? new OutcomeCommands(session)::runCommand
                    : new Agent(session, Path.of(arguments[3]))::runStatements;
            System.out.println("@ready ok");
            new BufferedReader(new InputStreamReader(System.in, UTF_8))
                    .lines()
                    .forEach(line -> threads.execute(() -> executeLine(commands, line)));
        }
    }

    private static CqlSession openSession(InetSocketAddress address, List<String> options) {
        ProgrammaticDriverConfigLoaderBuilder config =
                DriverConfigLoader.programmaticBuilder().withString(PROTOCOL_VERSION, "V4");
        if (options.contains("spec") || options.contains("quickspec")) {
            config = config.withString(SPECULATIVE_EXECUTION_POLICY_CLASS, "ConstantSpeculativeExecutionPolicy")
                    .withInt(SPECULATIVE_EXECUTION_MAX, 2)
                    .withDuration(SPECULATIVE_EXECUTION_DELAY, Duration.ofMillis(options.contains("spec") ? 200 : 10))
                    .withDuration(NETTY_TIMER_TICK_DURATION, Duration.ofMillis(5));
        }
        if (options.contains("noretry")) {
            config = config.withClass(RETRY_POLICY_CLASS, NoRetryPolicy.class);
        }
        CqlSession session = CqlSession.builder()
                .addContactPoint(address)
                .withLocalDatacenter("dc1")
                .withConfigLoader(config.build())
                .build();
        if (options.contains("outcomes")) {
            return ExactlyOnceSession.wrap(session, Duration.ofMillis(300));
        }
        return options.contains("plugin") ? ExactlyOnceSession.wrap(session) : session;
    }

    private static void executeLine(UnaryOperator<String> commands, String line) {
        String[] tagAndCommand = line.split(" ", 2);
        String outcome;
        try {
            outcome = commands.apply(tagAndCommand[1]);
        } catch (RuntimeException e) {
            outcome = e.getClass().getSimpleName();
        }
        System.out.println("@" + tagAndCommand[0] + " " + outcome);
    }

    private String runStatements(String line) {
        String[] fields = line.split(" ", -1);
        boolean isIdempotent = fields[1].equals("1");
        int firstKey = Integer.parseInt(fields[2]);
        int value = Integer.parseInt(fields[3]);
        int count = Integer.parseInt(fields[4]);
        String outcome = "ok";
        for (int key = firstKey; key < firstKey + count; key++) {
            Statement<?> statement = createStatement(fields[0], key, value);
            if (!session.execute(isIdempotent ? statement.setIdempotent(true) : statement)
                    .wasApplied()) {
                outcome = "not-applied";
            }
        }
        return outcome;
    }

    private Statement<?> createStatement(String kind, int key, int value) {
        return switch (kind) {
            // The query builder also marks such a statement as idempotent.
            case "text" ->
                SimpleStatement.newInstance("UPDATE resends.flags SET v=" + value + " WHERE k=" + key)
                        .setIdempotent(true);
            case "batch" -> BatchStatement.newInstance(BatchType.LOGGED, bindValues("plain", value, key));
            case "release", "read" -> bindValues(kind, key);
            default -> bindValues(kind, value, key);
        };
    }

    private BoundStatement bindValues(String kind, Object... values) {
        return requireNonNull(statements.get(kind)).bind(values);
    }
}

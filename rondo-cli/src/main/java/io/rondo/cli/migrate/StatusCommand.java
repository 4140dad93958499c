package io.rondo.cli.migrate;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.servererrors.QueryExecutionException;
import io.rondo.cli.CommandException;
import io.rondo.cli.Poller;
import io.rondo.server.format.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Show how much of each table has been copied, and the nodes' last errors.")
final class StatusCommand implements Callable<Integer> {
    private static final Duration MAX_WAIT = Duration.ofDays(365);

    @Spec
    private CommandSpec spec;

    @Mixin
    private MigrateOptions options;

    @Option(names = "--wait", description = "Return once all tables are complete.")
    private boolean waits;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (CqlSession rondo = options.connectToRondo()) {
            if (waits) {
                Poller.waitUntil(
                        () -> findUnfinishedWork(rondo),
                        MAX_WAIT,
                        spec.commandLine().getErr());
            }
            MigrationStatus status = MigrationStatus.fetch(rondo, options.getKeyspace());
            if (status.tables().isEmpty()) {
                throw new CommandException("keyspace " + options.getKeyspace() + " has no migration");
            }
            if (options.isJson()) {
                spec.commandLine().getOut().println(Json.format(status));
            } else {
                status.print(spec.commandLine().getOut());
            }
        } catch (DriverException e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
        }
        return ExitCode.OK;
    }

    /** Each query of a node reads a sample of every table, so it is not repeated at once. */
    private Optional<String> findUnfinishedWork(CqlSession rondo) throws InterruptedException {
        String reason;
        try {
            MigrationStatus status = MigrationStatus.fetch(rondo, options.getKeyspace());
            if (status.isComplete()) {
                return Optional.empty();
            }
            reason = status.formatSummary();
        } catch (AllNodesFailedException | QueryExecutionException | DriverTimeoutException e) {
            reason = String.valueOf(e.getMessage());
        }
        Thread.sleep(Duration.ofSeconds(1));
        return Optional.of(reason);
    }
}

package io.rondo.cli.admin;

import static java.util.Objects.requireNonNullElse;

import io.rondo.cli.CommandException;
import io.rondo.cli.Poller;
import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.AdminResult;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.format.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The subcommands of {@code rondo admin archive}. */
@Command(
        name = "archive",
        description = "Operates the continuous backup, from which 'rondo admin restore' restores any recent time.")
final class ArchiveCommand {
    private static final long MAX_DEFAULT_BASE_INTERVAL_MICROS = TimeUnit.DAYS.toMicros(1);
    /** The first base copies of a large cluster take hours. */
    private static final Duration START_TIMEOUT = Duration.ofDays(7);

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);

    @Spec
    private CommandSpec spec;

    @Command(
            name = "start",
            description =
                    "Makes all nodes write base copies and a log of all writes, and returns once a first time can be restored. Repeat it to change the periods or the spool size.")
    void startArchive(
            @Mixin AdminCommand.Target target,
            @Option(
                            names = "--location",
                            required = true,
                            paramLabel = "LOCATION",
                            description = "s3://BUCKET/PREFIX, or file:///PATH of a directory that all nodes share.")
                    String location,
            @Option(
                            names = "--retention",
                            defaultValue = "7d",
                            converter = PeriodConverter.class,
                            paramLabel = "PERIOD",
                            description = "How far back every time stays restorable, such as 7d, 12h or 30m.")
                    long retentionMicros,
            @Option(
                            names = "--base-interval",
                            converter = PeriodConverter.class,
                            paramLabel = "PERIOD",
                            description = "The time between full copies. Default: 1d, or half of a retention below 2d.")
                    @Nullable
                    Long baseIntervalMicros,
            @Option(
                            names = "--spool-mib",
                            defaultValue = "10240",
                            paramLabel = "MIB",
                            description = "How much of the log each node keeps on its disk while the store is down.")
                    int spoolMib,
            @Mixin KeyFileOption keyFile)
            throws IOException, InterruptedException {
        ArchiveConfig.Options options = new ArchiveConfig.Options(
                location.replaceFirst("(?<=[^/:])/+$", ""),
                keyFile.getPath(),
                retentionMicros,
                requireNonNullElse(baseIntervalMicros, Math.min(MAX_DEFAULT_BASE_INTERVAL_MICROS, retentionMicros / 2)),
                (long) spoolMib << 20);
        AdminClient client = target.createClient();
        ClusterStatus cluster = client.getClusterStatus(target.getAddress());
        client.runOperation(target.getAddress(), "archive/create", options);
        for (ClusterStatus.Member member : cluster.nodes()) {
            if (member.isUp()) {
                client.runOperation(member.getAdminAddress(), "archive/check", options);
            }
        }
        client.runOperation(target.getAddress(), "archive/start", options);
        spec.commandLine().getErr().println("The archive has started, and continues if you interrupt this command.");
        waitUntilCurrent(client, target.getAddress(), START_TIMEOUT, false);
        printReport(target, ArchiveReport.collect(client, target.getAddress()));
    }

    @Command(
            name = "stop",
            description = "Waits until the archive has all writes so far, and ends it. Its objects remain restorable.")
    void stopArchive(
            @Mixin AdminCommand.Target target,
            @Option(names = "--force", description = "Do not wait. The nodes discard what they have not uploaded.")
                    boolean isForced)
            throws IOException, InterruptedException {
        AdminClient client = target.createClient();
        if (!isForced && ArchiveReport.fetchStatus(client, target.getAddress()).config() != null) {
            try {
                waitUntilCurrent(client, target.getAddress(), STOP_TIMEOUT, true);
            } catch (CommandException e) {
                throw new CommandException(e.getMessage() + "; pass --force to stop without the latest writes", e);
            }
        }
        String message = client.runOperation(target.getAddress(), "archive/stop", Map.of());
        spec.commandLine().getOut().println(target.isJson() ? Json.format(AdminResult.accept(message)) : message);
    }

    @Command(
            name = "status",
            description =
                    "Shows the restorable times, the lag, the size and any gap. Fails if the store cannot be listed.")
    void printStatus(
            @Mixin AdminCommand.Target target,
            @Option(
                            names = "--location",
                            paramLabel = "LOCATION",
                            description = "List this archive directly, and contact no cluster.")
                    @Nullable
                    String location,
            @Mixin KeyFileOption keyFile)
            throws IOException {
        ArchiveReport report = location == null
                ? ArchiveReport.collect(target.createClient(), target.getAddress())
                : ArchiveReport.readLocation(location, keyFile.getPath());
        printReport(target, report);
        if (report.isRunning() && report.contents() == null) {
            throw new CommandException("no node can list " + report.location());
        }
    }

    private void waitUntilCurrent(AdminClient client, Address contact, Duration timeout, boolean needsWholeLog)
            throws IOException, InterruptedException {
        Instant now =
                Instant.EPOCH.plus(ArchiveReport.fetchStatus(client, contact).calendarMicros(), ChronoUnit.MICROS);
        Poller.waitUntil(
                () -> {
                    // Each report lists the whole archive.
                    Thread.sleep(Duration.ofSeconds(1));
                    ArchiveReport report = ArchiveReport.collect(client, contact);
                    if (!report.isRunning()) {
                        throw new CommandException("another command has stopped the archive");
                    }
                    Optional<String> reason = report.findWaitReason(now);
                    return reason.isEmpty() && needsWholeLog ? report.findPendingUpload(client, contact) : reason;
                },
                timeout,
                spec.commandLine().getErr());
    }

    private void printReport(AdminCommand.Target target, ArchiveReport report) {
        if (target.isJson()) {
            spec.commandLine().getOut().println(Json.format(report));
        } else {
            report.print(spec.commandLine().getOut());
        }
    }
}

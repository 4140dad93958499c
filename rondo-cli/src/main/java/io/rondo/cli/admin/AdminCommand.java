package io.rondo.cli.admin;

import io.rondo.cli.CommandException;
import io.rondo.cli.Poller;
import io.rondo.cli.Table;
import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.LossReport;
import io.rondo.protocol.ring.Ranges;
import io.rondo.server.admin.InitRequest;
import io.rondo.server.admin.NodeRequest;
import io.rondo.server.admin.RecoverRangeRequest;
import io.rondo.server.admin.RingStatus;
import io.rondo.server.admin.StepClockRequest;
import io.rondo.server.admin.SuperuserRequest;
import io.rondo.server.disk.RowExportFiles;
import io.rondo.server.format.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The subcommands of {@code rondo admin}. */
@Command(
        name = "admin",
        description = "Operates any cluster through any of its nodes.",
        subcommands = {
            ArchiveCommand.class,
            CertificatesCommand.class,
            RestoreCommand.class,
            RevokeCommand.class,
            SettingsCommand.class,
            TopCommand.class,
            KillCommand.class
        })
public final class AdminCommand {
    private static final Duration LISTEN_TIMEOUT = Duration.ofSeconds(30);

    /** The node to ask, and the form of the answer. */
    static final class Target {
        @Option(names = "--host", paramLabel = "HOST[:ADMIN_PORT]", description = "Any node of the cluster.")
        private String host = "127.0.0.1";

        @Option(names = "--json", description = "Print JSON.")
        private boolean isJson;

        @Mixin
        private AdminOptions options;

        AdminClient createClient() throws IOException {
            return options.createClient();
        }

        @Nullable
        Path findTlsDirectory() {
            return options.findTlsDirectory();
        }

        boolean isJson() {
            return isJson;
        }

        Address getAddress() {
            return options.getAddress(host);
        }
    }

    /** The node to change. */
    static final class Subject {
        @Option(
                names = "--node",
                required = true,
                paramLabel = "ID|ADDRESS",
                description = "As in 'rondo admin status'.")
        private String node;

        @Option(names = "--wait", description = "Return when the ring is stable again, and show the progress.")
        private boolean isWaiting;
    }

    @Spec
    private CommandSpec spec;

    @Command(
            name = "init",
            description = "Creates the cluster ID and the first ring on running, empty nodes. Repeating it is safe.")
    void initializeCluster(
            @Option(
                            names = "--hosts",
                            required = true,
                            split = ",",
                            paramLabel = "HOST[:PEER_PORT]",
                            description = "All founding nodes.")
                    List<String> hosts,
            @Mixin RingOptions ring,
            @Mixin AdminOptions options)
            throws IOException, InterruptedException {
        AdminClient client = options.createClient();
        Address first = options.getAddressOfPeer(hosts.getFirst());
        InitRequest request = ring.createRequest(hosts);
        Poller.waitUntil(
                () -> client.findNodeStatus(first).isPresent()
                        ? Optional.empty()
                        : Optional.of(first + " does not answer"),
                LISTEN_TIMEOUT,
                spec.commandLine().getErr());
        getOutput().println(client.runOperation(first, "init", request));
    }

    @Command(name = "status", description = "Shows the nodes, the progress of range moves, and what is wrong.")
    void printStatus(@Mixin Target target) throws IOException {
        StatusReport report = StatusReport.collect(target.options.createClient(), target.getAddress());
        if (target.isJson) {
            getOutput().println(Json.format(report));
        } else {
            report.print(getOutput());
        }
    }

    @Command(name = "ring", description = "Shows the replicas of each token interval.")
    void printRing(@Mixin Target target) throws IOException {
        RingStatus ring = target.options.createClient().getRing(target.getAddress());
        if (target.isJson) {
            getOutput().println(Json.format(ring));
            return;
        }
        Table table = new Table("FIRST_TOKEN", "LAST_TOKEN", "PHASE", "REPLICAS", "TARGET");
        ring.runs()
                .forEach(run -> table.addRow(
                        run.firstToken(), run.lastToken(), run.phase(), run.replicas(), run.targetReplicas()));
        getOutput().println("Epoch " + ring.epoch());
        table.print(getOutput());
    }

    @Command(name = "decommission", description = "Moves all ranges off a live node, which then stops.")
    void decommissionNode(@Mixin Target target, @Mixin Subject subject) throws IOException, InterruptedException {
        changeNode("decommission", target, subject);
    }

    @Command(name = "remove", description = "Rebuilds the ranges of a dead node on the others, and bans it.")
    void removeNode(@Mixin Target target, @Mixin Subject subject) throws IOException, InterruptedException {
        changeNode("remove", target, subject);
    }

    @Command(name = "cancel", description = "Reverses the join, decommission or removal of a node.")
    void cancelChange(@Mixin Target target, @Mixin Subject subject) throws IOException, InterruptedException {
        changeNode("cancel", target, subject);
    }

    @Command(
            name = "recover-range",
            description = "Rebuilds the ranges that have lost a majority of their disks from one survivor each.")
    void recoverRanges(
            @Mixin Target target,
            @Option(
                            names = "--lost-nodes",
                            split = ",",
                            paramLabel = "ID|ADDRESS",
                            description =
                                    "Every node that is permanently lost. Without it, the command gives up the damaged"
                                            + " rows of ranges that have only one replica.")
                    @Nullable
                    List<String> lostNodes,
            @Option(names = "--accept-data-loss", description = "Without it, the command only lists what may be lost.")
                    boolean isLossAccepted,
            @Option(
                            names = "--accept-partial-copies",
                            description = "Also continue from survivors whose copy was interrupted or has damaged rows,"
                                    + " and empty the ranges that have no copy left.")
                    boolean arePartialCopiesAccepted)
            throws IOException {
        LossReport report = OtherCopyExport.exportAndRecover(
                target.options.createClient(),
                target.getAddress(),
                new RecoverRangeRequest(
                        lostNodes == null ? List.of() : lostNodes, isLossAccepted, arePartialCopiesAccepted),
                spec.commandLine().getErr());
        if (target.isJson) {
            getOutput().println(Json.format(report));
        } else if (!report.ranges().isEmpty()) {
            printLosses(report.ranges());
        }
        if (!report.result().isAccepted()) {
            throw new CommandException(report.result().message());
        } else if (!target.isJson) {
            getOutput().println(report.result().message());
            if (report.ranges().stream().anyMatch(LossReport.RangeLoss::isPartial)) {
                getOutput()
                        .println("Before a survivor deletes a readable row that may be outdated, it exports it to '"
                                + RowExportFiles.DIRECTORY_NAME + "' in its data directory.");
            }
        }
    }

    @Command(
            name = "confirm-disk",
            description = "Starts a node that waits for proof that its disk is current. Confirming a disk that was"
                    + " restored from a copy can lose acknowledged writes.")
    void confirmDisk(
            @Option(
                            names = "--host",
                            required = true,
                            paramLabel = "HOST[:ADMIN_PORT]",
                            description = "The waiting node.")
                    String host,
            @Mixin AdminOptions options)
            throws IOException {
        getOutput().println(options.createClient().runOperation(options.getAddress(host), "confirm-disk", Map.of()));
    }

    @Command(
            name = "step-clock",
            description =
                    "Advances cluster time to the wall clocks, so that WRITETIME shows the date. Shortens no TTL.")
    void stepClock(
            @Mixin Target target,
            @Option(names = "--to", paramLabel = "TIME", description = "Another target, such as 2030-01-31T12:00:00Z.")
                    @Nullable
                    Instant targetTime,
            @Option(names = "--accept-expiry", description = "Without it, the command only describes the step.")
                    boolean isExpiryAccepted)
            throws IOException {
        long targetSeconds = targetTime == null ? StepClockRequest.CALENDAR_TIME : targetTime.getEpochSecond();
        runOperation("step-clock", target, new StepClockRequest(targetSeconds, isExpiryAccepted));
    }

    @Command(name = "superuser", description = "Creates a superuser for CQL login, or resets its password.")
    void setSuperuser(
            @Mixin Target target,
            @Option(names = "--user", required = true, paramLabel = "NAME", description = "The role's name.")
                    String name,
            @Option(
                            names = "--password-file",
                            paramLabel = "FILE",
                            description = "Its first line is the password. Default: a prompt.")
                    @Nullable
                    Path passwordFile)
            throws IOException {
        runOperation("superuser", target, new SuperuserRequest(name, readPassword(passwordFile)));
    }

    @Command(
            name = "backup",
            description = "Copies a running cluster, as of one point in time, into an empty directory.")
    void writeBackup(@Mixin BackupOptions options) throws IOException, InterruptedException {
        getOutput()
                .println("Backed up "
                        + options.createBackup(spec.commandLine().getErr())
                                .writeBackup()
                                .formatSummary());
    }

    private void printLosses(List<LossReport.RangeLoss> losses) {
        Table table = new Table("RANGE", "FIRST_TOKEN", "LAST_TOKEN", "SURVIVOR", "DROPPED", "MAY_BE_LOST");
        for (LossReport.RangeLoss loss : losses) {
            table.addRow(
                    loss.firstToken() == Ranges.METADATA_TOKEN ? "metadata" : loss.range(),
                    loss.firstToken(),
                    loss.lastToken(),
                    loss.survivorId(),
                    loss.droppedCount(),
                    describeLoss(loss));
        }
        table.print(getOutput());
    }

    private static String describeLoss(LossReport.RangeLoss loss) {
        if (loss.completeMicros() == LossReport.RangeLoss.NO_COPY) {
            return "all rows (no copy)";
        } else if (loss.isPartial()) {
            return "any row (partial copy)";
        }
        return loss.completeMicros() == 0
                ? "any write"
                : "writes after " + Instant.EPOCH.plus(loss.completeMicros(), ChronoUnit.MICROS);
    }

    private static String readPassword(@Nullable Path file) throws IOException {
        if (file != null) {
            return Files.readString(file)
                    .replaceFirst("^\uFEFF", "")
                    .lines()
                    .findFirst()
                    .orElse("");
        }
        return Optional.ofNullable(System.console())
                .map(console -> console.readPassword("New password: "))
                .map(String::new)
                .orElseThrow(() -> new CommandException("no password: pass --password-file, or run in a terminal"));
    }

    private void runOperation(String operation, Target target, Object request) throws IOException {
        String message = target.options.createClient().runOperation(target.getAddress(), operation, request);
        getOutput().println(target.isJson ? Json.format(AdminResult.accept(message)) : message);
    }

    private void changeNode(String operation, Target target, Subject subject) throws IOException, InterruptedException {
        runOperation(operation, target, new NodeRequest(subject.node));
        if (subject.isWaiting) {
            RingWatcher.waitUntilStable(
                    target.options.createClient(),
                    List.of(target.getAddress()),
                    _ -> true,
                    spec.commandLine().getErr());
        }
    }

    private PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }
}

package io.rondo.cli.admin;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rondo.cli.CommandException;
import io.rondo.cli.backup.ArchiveRestore;
import io.rondo.cli.backup.Manifest;
import io.rondo.cli.backup.RangeRunner;
import io.rondo.cli.backup.Restore;
import io.rondo.cli.backup.TableSelection;
import io.rondo.membership.state.AdminResult;
import io.rondo.server.format.Json;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code rondo admin restore}. */
@Command(
        name = "restore",
        description =
                "Loads a backup, or one time of an archive, into a new cluster of any size. With --table, copies one table of an archive into a live cluster.")
final class RestoreCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private AdminCommand.Target target;

    @Option(names = "--directory", paramLabel = "DIRECTORY", description = "The directory of a backup on this machine.")
    private @Nullable Path directory;

    @Option(
            names = "--location",
            paramLabel = "LOCATION",
            description =
                    "An archive, file:///PATH or s3://BUCKET/PREFIX, which this machine and every node can read. Repeat the command to resume it.")
    private @Nullable String location;

    @Option(
            names = "--time",
            paramLabel = "TIME",
            description = "A time of the archive, such as 2030-01-31T12:00:00Z. Default: the latest.")
    private @Nullable String time;

    @Mixin
    private KeyFileOption keyFile;

    @Option(
            names = "--table",
            paramLabel = "KEYSPACE.TABLE",
            description = "The only table to restore, by its name at that time.")
    private @Nullable String table;

    @Option(
            names = "--into",
            paramLabel = "KEYSPACE.TABLE",
            description = "The table to create for the rows of --table.")
    private @Nullable String newTable;

    @Option(
            names = "--partition",
            paramLabel = "KEY",
            description = "Restore only this partition of --table. A composite key is one CSV line. May be repeated.")
    private @Nullable List<String> partitions;

    @Option(
            names = "--partitions-file",
            paramLabel = "FILE",
            description = "A CSV file with one such key on each line.")
    private @Nullable Path partitionsFile;

    @Option(
            names = "--parallelism",
            paramLabel = "COUNT",
            description =
                    "The number of ranges to copy at a time: in all from a backup, and on each node from an archive. Default: 4, or 1 with --table.")
    private @Nullable Integer parallelism;

    @Option(names = "--verify-only", description = "Check the files or objects, and contact no cluster.")
    private boolean isVerifyOnly;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptions((directory == null) != (location == null), "pass either --directory or --location");
        checkOptions(
                location != null
                        || (time == null && table == null && keyFile.getPath().isEmpty()),
                "--time, --table and --key-file need --location");
        checkOptions((table == null) == (newTable == null), "--table and --into need each other");
        checkOptions(
                table != null || (partitions == null && partitionsFile == null),
                "--partition and --partitions-file need --table");
        checkOptions(table == null || !isVerifyOnly, "--verify-only checks all tables, and takes no --table");
        RangeRunner runner = BackupOptions.createRunner(
                requireNonNullElse(parallelism, table == null ? BackupOptions.DEFAULT_PARALLELISM : 1),
                spec.commandLine().getErr());
        if (location != null) {
            restoreArchive(location, runner);
        } else {
            restoreBackup(requireNonNull(directory), runner);
        }
        return ExitCode.OK;
    }

    private void restoreBackup(Path backupDirectory, RangeRunner runner) throws IOException, InterruptedException {
        Manifest manifest = isVerifyOnly
                ? Restore.verifyBackup(backupDirectory, runner)
                : new Restore(target.createClient(), target.getAddress(), backupDirectory, runner).restoreBackup();
        printResult(manifest.formatSummary(), AdminResult.accept(manifest.formatSummary()));
    }

    private void restoreArchive(String archiveLocation, RangeRunner runner) throws IOException, InterruptedException {
        TableSelection tables = table == null
                ? null
                : new TableSelection(
                        TableSelection.Name.parse(table),
                        TableSelection.Name.parse(requireNonNull(newTable)),
                        readPartitions());
        try (ArchiveRestore restore = new ArchiveRestore(archiveLocation, keyFile.getPath(), parseTime(), runner)) {
            ArchiveRestore.Summary summary = isVerifyOnly
                    ? restore.verifyArchive()
                    : tables == null
                            ? restore.restoreCluster(target.createClient(), target.getAddress())
                            : restore.restoreTable(target.createClient(), target.getAddress(), tables);
            printResult(
                    "%d bytes of cluster %s as of %s"
                            .formatted(summary.rowBytes(), summary.clusterId(), summary.time()),
                    summary);
        }
    }

    private void printResult(String text, Object json) {
        spec.commandLine()
                .getOut()
                .println(target.isJson() ? Json.format(json) : (isVerifyOnly ? "Verified " : "Restored ") + text);
    }

    private @Nullable Instant parseTime() {
        try {
            return time == null ? null : OffsetDateTime.parse(time).toInstant();
        } catch (DateTimeParseException e) {
            throw new ParameterException(
                    spec.commandLine(),
                    "invalid --time '" + time + "'; expected a time with its zone, such as 2030-01-31T12:00:00Z");
        }
    }

    private List<List<String>> readPartitions() throws IOException {
        if (partitions == null && partitionsFile == null) {
            return List.of();
        }
        List<String> texts = new ArrayList<>(requireNonNullElse(partitions, List.of()));
        if (partitionsFile != null) {
            try {
                texts.add(Files.readString(partitionsFile).replaceFirst("^\uFEFF", ""));
            } catch (CharacterCodingException e) {
                throw new CommandException(partitionsFile + " is not in UTF-8", e);
            }
        }
        List<List<String>> keys = new ArrayList<>();
        for (String text : texts) {
            try (CSVParser parser = CSVParser.parse(text, CSVFormat.DEFAULT)) {
                parser.forEach(line -> keys.add(line.toList()));
            }
        }
        checkOptions(!keys.isEmpty(), "--partition and --partitions-file list no partition");
        return keys;
    }

    private void checkOptions(boolean isValid, String message) {
        if (!isValid) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }
}

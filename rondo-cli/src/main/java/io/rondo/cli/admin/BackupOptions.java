package io.rondo.cli.admin;

import io.rondo.cli.CommandException;
import io.rondo.cli.backup.Backup;
import io.rondo.cli.backup.RangeRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code admin backup}. */
final class BackupOptions {
    static final int DEFAULT_PARALLELISM = 4;

    private static final int MAX_PARALLELISM = 32;

    @Option(names = "--host", paramLabel = "HOST[:ADMIN_PORT]", description = "Any node of the cluster.")
    private String host = "127.0.0.1";

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "The backup's directory on this machine.")
    private Path directory;

    @Option(names = "--parallelism", paramLabel = "COUNT", description = "The number of ranges to copy at a time.")
    private int parallelism = DEFAULT_PARALLELISM;

    @Mixin
    private AdminOptions options;

    Backup createBackup(PrintWriter progress) throws IOException {
        return new Backup(
                options.createClient(), options.getAddress(host), directory, createRunner(parallelism, progress));
    }

    static RangeRunner createRunner(int parallelism, PrintWriter progress) {
        if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
            throw new CommandException("--parallelism must be from 1 to " + MAX_PARALLELISM + ": " + parallelism);
        }
        return new RangeRunner(parallelism, progress);
    }
}

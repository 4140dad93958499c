package io.rondo.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The option that every {@code cluster} subcommand has. */
final class DirectoryOption {
    @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "The cluster's directory.")
    private Path directory;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    Path getPath() {
        return directory;
    }

    LocalCluster openCluster() throws IOException {
        return LocalCluster.open(directory, spec.commandLine().getErr());
    }
}

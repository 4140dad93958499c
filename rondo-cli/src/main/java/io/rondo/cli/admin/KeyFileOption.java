package io.rondo.cli.admin;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The encryption key of an archive. */
final class KeyFileOption {
    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description =
                    "The archive's encryption key, from 'openssl rand -hex 32'. Every node reads it at this path.")
    private @Nullable Path file;

    /** Absolute, or empty for no encryption. */
    String getPath() {
        return file == null ? "" : file.toAbsolutePath().normalize().toString();
    }
}

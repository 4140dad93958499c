package io.rondo.cli.admin;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The encryption key of an archive. */
public final class KeyFileOption {
    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "The archive's encryption key, from 'openssl rand -hex 32'. Nodes read it at this path too.")
    private @Nullable Path file;

    /** Absolute, or empty for no encryption. */
    public String getPath() {
        return file == null ? "" : file.toAbsolutePath().normalize().toString();
    }
}

package io.rondo.server.disk;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File operations that survive a power loss once they return. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Replaces {@code file} atomically. */
    public static void write(Path file, byte[] contents) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.write(temporaryFile, contents);
        sync(temporaryFile);
        move(temporaryFile, file);
    }

    static void move(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncParent(target);
    }

    /** Creates {@code directory} and its missing parents. */
    static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            Files.createDirectories(directory);
            syncParent(directory);
        }
    }

    private static void syncParent(Path path) throws IOException {
        sync(getParent(path));
    }

    private static Path getParent(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}

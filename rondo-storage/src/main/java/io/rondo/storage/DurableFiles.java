package io.rondo.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;

/** File operations that survive a power loss once they return. */
public final class DurableFiles {
    private DurableFiles() {}

    /**
     * Whether {@code path} exists. Unlike {@link Files#exists}, it throws if that cannot be determined: without permission,
     * after an I/O error, or behind a symbolic link whose target, such as a volume that is not mounted, is missing.
     */
    public static boolean exists(Path path) throws IOException {
        try {
            Files.readAttributes(path, BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException e) {
            if (exists(getParent(path)) && Files.isSymbolicLink(path)) {
                throw new IOException("the target of the symbolic link " + path + " is missing", e);
            }
            return false;
        }
    }

    /** Creates an empty {@code file} that only its owner can read, in place of any existing one. */
    public static Path createPrivateFile(Path file) throws IOException {
        Files.deleteIfExists(file);
        return Files.createFile(file, toAttribute("rw-------"));
    }

    /** Creates {@code directory} for its owner alone, unless it exists. Missing ancestors get the default permissions. */
    public static void createPrivateDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            Files.createDirectories(directory, toAttribute("rwx------"));
            syncParent(directory);
        }
    }

    /** Replaces {@code file} atomically, with one that only its owner can read. */
    public static void write(Path file, byte[] contents) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.write(createPrivateFile(temporaryFile), contents);
        move(temporaryFile, file);
    }

    /** Renames atomically. The contents are synced first, because the new name could otherwise reach the disk alone. */
    public static void move(Path source, Path target) throws IOException {
        sync(source);
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncParent(target);
        if (!getParent(source).equals(getParent(target))) {
            syncParent(source);
        }
    }

    /** Creates {@code directory} and its missing ancestors. */
    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            Files.createDirectories(directory);
            syncParent(directory);
        }
    }

    /** Makes the directory entry of {@code path} durable, which syncing the file itself does not. */
    public static void syncParent(Path path) throws IOException {
        sync(getParent(path));
    }

    /** Makes the contents of a file or directory durable. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static FileAttribute<?> toAttribute(String permissions) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    }

    private static Path getParent(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }
}

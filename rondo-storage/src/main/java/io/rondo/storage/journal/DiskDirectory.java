package io.rondo.storage.journal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A journal directory in the file system. */
public final class DiskDirectory implements JournalDirectory {
    /** A new file is synced in steps of this size, so that a concurrent commit waits for one step at most. */
    private static final int FILL_STEP_BYTES = 512 << 10;

    private final Path path;

    /** Uses {@code path}, which must exist. */
    public DiskDirectory(Path path) {
        this.path = path;
    }

    public static boolean hasJournal(Path directory) {
        return Files.exists(directory.resolve(Manifest.FILE_NAME));
    }

    /** Creates {@code directory} and its missing ancestors durably. */
    public static void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            syncDirectory(parent);
        }
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }

    /** Writes real zeros: a sync into space that is only reserved would have to commit file system metadata. */
    @Override
    public JournalFile createFile(String name, int sizeBytes) throws IOException {
        JournalFile file = new DiskFile(FileChannel.open(path.resolve(name), CREATE_NEW, READ, WRITE));
        try {
            ByteBuffer zeros = ByteBuffer.allocate(Math.min(FILL_STEP_BYTES, sizeBytes));
            for (int offset = 0; offset < sizeBytes; offset += zeros.capacity()) {
                file.write(offset, zeros.clear().limit(Math.min(zeros.capacity(), sizeBytes - offset)));
                file.sync();
            }
            syncDirectory(path);
            return file;
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    @Override
    public JournalFile openFile(String name) throws IOException {
        return new DiskFile(FileChannel.open(path.resolve(name), READ, WRITE));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.delete(path.resolve(name));
    }

    @Override
    public byte[] readFile(String name) throws IOException {
        return Files.readAllBytes(path.resolve(name));
    }

    @Override
    public void replaceFile(String name, byte[] contents) throws IOException {
        Path temporaryFile = path.resolve(name + ".tmp");
        Files.write(temporaryFile, contents, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        Files.move(temporaryFile, path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(path);
    }
}

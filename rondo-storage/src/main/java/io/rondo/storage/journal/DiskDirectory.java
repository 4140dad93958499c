package io.rondo.storage.journal;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A journal directory in the file system. */
public final class DiskDirectory implements JournalDirectory {
    /** A new file is synced in steps of this size, so that a concurrent commit waits for one step at most. */
    private static final int FILL_STEP_BYTES = 512 << 10;

    private final Path path;
    private final @Nullable DirectWriter directWriter;

    /** Uses {@code path}, which must exist. Without {@code directWriter}, frames go through the page cache. */
    public DiskDirectory(Path path, @Nullable DirectWriter directWriter) {
        this.directWriter = directWriter;
        this.path = path;
    }

    public static boolean hasJournal(Path directory) throws IOException {
        return DurableFiles.exists(directory.resolve(Manifest.FILE_NAME));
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
            DurableFiles.sync(path);
            return addDirectWrites(name, file);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    @Override
    public JournalFile openFile(String name) throws IOException {
        return addDirectWrites(name, new DiskFile(FileChannel.open(path.resolve(name), READ, WRITE)));
    }

    private JournalFile addDirectWrites(String name, JournalFile file) {
        return directWriter == null ? file : new DirectFile(path.resolve(name), file, directWriter);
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
        DurableFiles.write(path.resolve(name), contents);
    }
}

package io.rondo.archive.store;

import static java.util.Objects.requireNonNull;

import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** One file for each object, readable only by its owner. Several machines may share the directory. */
final class DirectoryStore implements ObjectStore {
    private interface ContentWriter {
        void writeContents(OutputStream output) throws IOException;
    }

    private static final String TEMPORARY_PREFIX = ".";

    private final Path directory;

    DirectoryStore(Path directory) {
        this.directory = directory.normalize();
    }

    @Override
    public void put(String key, byte[] contents) throws IOException {
        writeAtomically(key, output -> output.write(contents));
    }

    @Override
    public void put(String key, Path file) throws IOException {
        writeAtomically(key, output -> Files.copy(file, output));
    }

    @Override
    public byte[] get(String key) throws IOException {
        try {
            return Files.readAllBytes(resolveKey(key));
        } catch (NoSuchFileException e) {
            throw new MissingObjectException(formatLocation(key));
        }
    }

    @Override
    public byte[] get(String key, long offset, int length) throws IOException {
        try (FileChannel channel = FileChannel.open(resolveKey(key))) {
            byte[] contents = new byte[length];
            if (Channels.newInputStream(channel.position(offset)).readNBytes(contents, 0, length) < length) {
                throw new TruncatedObjectException(formatLocation(key), offset + length);
            }
            return contents;
        } catch (NoSuchFileException e) {
            throw new MissingObjectException(formatLocation(key));
        }
    }

    @Override
    public List<StoredObject> list(String prefix, String startAfterKey) throws IOException {
        List<StoredObject> objects = new ArrayList<>();
        Path startDirectory = resolveKey(prefix.substring(0, prefix.lastIndexOf('/') + 1));
        Files.walkFileTree(
                startDirectory, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                        String key = directory.relativize(file).toString();
                        if (key.startsWith(prefix)
                                && key.compareTo(startAfterKey) > 0
                                && !file.getFileName().toString().startsWith(TEMPORARY_PREFIX)) {
                            objects.add(new StoredObject(key, attributes.size()));
                        }
                        return FileVisitResult.CONTINUE;
                    }

                    /** Other writers rename and delete files during the walk. */
                    @Override
                    public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
                        return error instanceof NoSuchFileException
                                ? FileVisitResult.CONTINUE
                                : super.visitFileFailed(file, error);
                    }
                });
        objects.sort(Comparator.comparing(StoredObject::key));
        return objects;
    }

    @Override
    public List<String> listPrefixes(String prefix) throws IOException {
        try (Stream<Path> files = Files.list(resolveKey(prefix))) {
            return files.filter(Files::isDirectory)
                    .map(file -> prefix + file.getFileName() + "/")
                    .toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    @Override
    public void delete(String key) throws IOException {
        Files.deleteIfExists(resolveKey(key));
    }

    @Override
    public String formatLocation(String key) {
        return "file://" + directory.resolve(key);
    }

    @Override
    public void close() {}

    private void writeAtomically(String key, ContentWriter writer) throws IOException {
        Path file = resolveKey(key);
        DurableFiles.createDirectories(requireNonNull(file.getParent()));
        Path temporaryFile = DurableFiles.createPrivateFile(file.resolveSibling(TEMPORARY_PREFIX + UUID.randomUUID()));
        try {
            try (OutputStream output = Files.newOutputStream(temporaryFile)) {
                writer.writeContents(output);
            }
            DurableFiles.move(temporaryFile, file);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private Path resolveKey(String key) {
        Path file = directory.resolve(key).normalize();
        if (!file.startsWith(directory)) {
            throw new IllegalArgumentException("key '%s' is outside %s".formatted(key, directory));
        }
        return file;
    }
}

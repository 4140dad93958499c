package io.rondo.server.disk;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.rondo.membership.rollback.Progress;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A node's {@link Progress} in a memory-mapped tmpfs file. It outlives the process but not the boot, and no copy of the
 * disk contains it. There is one for each data directory of the machine. Numbers are big-endian.
 *
 * <pre>
 * marker = journalOffset:8 incarnation:4 runId:8 hostId:16 dataDirectory
 * registers = version:8*
 * </pre>
 *
 * <p>A second file holds the versions of the cached registers, which change without a journal record.
 */
public final class DiskMarker {
    private static final String FILE_SUFFIX = ".marker";
    private static final int HEADER_BYTES = 36;
    private static final VarHandle JOURNAL_OFFSET =
            JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN).varHandle();

    private record Contents(Progress progress, UUID hostId, Path dataDirectory) {}

    private final MemorySegment memory;

    private DiskMarker(MemorySegment memory) {
        this.memory = memory;
    }

    /** The progress of the last run of {@code hostId} in {@code dataDirectory} since the machine has booted. */
    public static Optional<Progress> readProgress(Path dataDirectory, UUID hostId) throws IOException {
        return readContents(getFile(dataDirectory))
                .filter(contents -> contents.hostId().equals(hostId))
                .map(Contents::progress);
    }

    /** Replaces the marker with one for {@code run}. Call only once the disk is known to be current. */
    public static DiskMarker create(Path dataDirectory, UUID hostId, Progress run) throws IOException {
        Path file = getFile(dataDirectory);
        deleteObsoleteMarkers(hostId);
        deleteFiles(file);
        byte[] path = dataDirectory.toRealPath().toString().getBytes(UTF_8);
        ByteBuffer contents = ByteBuffer.allocate(HEADER_BYTES + path.length)
                .putLong(run.journalOffset())
                .putInt(run.incarnation())
                .putLong(run.runId())
                .putLong(hostId.getMostSignificantBits())
                .putLong(hostId.getLeastSignificantBits())
                .put(path);
        DurableFiles.write(file, contents.array());
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            return new DiskMarker(channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES, Arena.ofAuto()));
        }
    }

    /** Deletes the marker of {@code dataDirectory}, as a reboot does. */
    public static void delete(Path dataDirectory) throws IOException {
        if (DurableFiles.exists(dataDirectory)) {
            deleteFiles(getFile(dataDirectory));
        }
    }

    /** Records the versions of the registers that {@code dataDirectory} holds. Call only after {@link #create}. */
    public static void writeRegisterVersions(Path dataDirectory, List<Long> versions) throws IOException {
        ByteBuffer contents = ByteBuffer.allocate(versions.size() * Long.BYTES);
        versions.forEach(contents::putLong);
        DurableFiles.write(getRegisterFile(getFile(dataDirectory)), contents.array());
    }

    /** The last versions of {@link #writeRegisterVersions}, or none. */
    public static List<Long> readRegisterVersions(Path dataDirectory) throws IOException {
        Path file = getRegisterFile(getFile(dataDirectory));
        ByteBuffer contents = ByteBuffer.wrap(DurableFiles.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        return Stream.generate(contents::getLong)
                .limit(contents.remaining() / Long.BYTES)
                .toList();
    }

    /** Makes no system call. Thread-safe. */
    public void raiseJournalOffset(long offset) {
        long current;
        do {
            current = (long) JOURNAL_OFFSET.getVolatile(memory, 0L);
        } while (current < offset && !JOURNAL_OFFSET.compareAndSet(memory, 0L, current, offset));
    }

    /** The marker of {@code hostId} at another path would be a false proof for an old copy there. */
    private static void deleteObsoleteMarkers(UUID hostId) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(openDirectory(), "*" + FILE_SUFFIX)) {
            for (Path file : files) {
                if (readContents(file)
                        .filter(other -> other.hostId().equals(hostId) || Files.notExists(other.dataDirectory()))
                        .isPresent()) {
                    deleteFiles(file);
                }
            }
        }
    }

    private static Optional<Contents> readContents(Path file) throws IOException {
        ByteBuffer buffer;
        try {
            buffer = ByteBuffer.wrap(Files.readAllBytes(file));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        }
        if (buffer.remaining() <= HEADER_BYTES) {
            return Optional.empty();
        }
        long journalOffset = buffer.getLong();
        return Optional.of(new Contents(
                new Progress(buffer.getInt(), buffer.getLong(), journalOffset),
                new UUID(buffer.getLong(), buffer.getLong()),
                Path.of(UTF_8.decode(buffer).toString())));
    }

    private static void deleteFiles(Path markerFile) throws IOException {
        Files.deleteIfExists(markerFile);
        Files.deleteIfExists(getRegisterFile(markerFile));
    }

    private static Path getRegisterFile(Path markerFile) {
        return Path.of(markerFile + ".registers");
    }

    private static Path getFile(Path dataDirectory) throws IOException {
        byte[] path = dataDirectory.toRealPath().toString().getBytes(UTF_8);
        return openDirectory().resolve(UUID.nameUUIDFromBytes(path) + FILE_SUFFIX);
    }

    /** Every user can write to its parent, so the owner is checked. */
    private static Path openDirectory() throws IOException {
        Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
        Path directory = Path.of("/dev/shm", "rondo-" + userId);
        DurableFiles.createPrivateDirectory(directory);
        if (!userId.equals(Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS))
                || !Files.getFileStore(directory).type().equals("tmpfs")) {
            throw new IOException(directory + " is not a tmpfs directory of user " + userId);
        }
        return directory;
    }
}

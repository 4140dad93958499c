package io.rondo.storage.linux;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Opens files for requests of an {@link AioContext}, which bypass the page cache. A negative descriptor reports a failure. */
public final class DirectIo {
    /** Others refuse direct requests, or perform them inside the system call. */
    private static final Set<String> FILE_SYSTEMS = Set.of("ext4", "xfs");

    private static final int AT_FDCWD = -100;
    private static final int O_RDONLY = 0;
    private static final int O_WRONLY = 1;
    private static final int O_DSYNC = 0x1000;
    private static final int O_CLOEXEC = 0x80000;
    private static final int O_DIRECT = SystemCall.IS_AARCH64 ? 0x10000 : 0x4000;

    private DirectIo() {}

    /** Whether the file system of {@code directory} has asynchronous direct requests. */
    public static boolean isSupported(Path directory) throws IOException {
        return FILE_SYSTEMS.contains(Files.getFileStore(directory).type());
    }

    public static int openForReading(Path path) {
        return openFile(path, O_RDONLY);
    }

    /** A write is durable when it completes. */
    public static int openForWriting(Path path) {
        return openFile(path, O_WRONLY | O_DSYNC);
    }

    private static int openFile(Path path, int flags) {
        try (Arena nameArena = Arena.ofConfined()) {
            long name = nameArena.allocateFrom(path.toString()).address();
            return (int) SystemCall.OPENAT.call(AT_FDCWD, name, flags | O_DIRECT | O_CLOEXEC, 0, 0);
        }
    }
}

package io.rondo.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import io.rondo.storage.NativeFunction;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.LoggerFactory;

/**
 * Tells Linux how the node's other threads share a CPU with a pinned event loop. Threads are found by name, because
 * RocksDB creates its own. A failure is ignored, because it affects only speed. See journal/hot-path.md.
 */
final class ThreadPriorities {
    /** The collector is not among them: at saturation its cycles would last seconds, and slow the loops throughout. */
    private static final String BACKGROUND_PREFIX = "rocksdb:";

    private static final String JOURNAL_NAME = "journal-commit";

    /** Leaves a busy loop three quarters of its CPU. */
    private static final int BACKGROUND_NICE_INCREMENT = 5;

    /** A thread with a shorter slice preempts the loop when it wakes, from Linux 6.12 on. */
    private static final long JOURNAL_SLICE_NANOS = 100_000;

    private static final Map<String, Long> SCHED_SETATTR_NUMBERS = Map.of("amd64", 314L, "aarch64", 274L);

    // The layout of struct sched_attr.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int NICE_OFFSET = 16;
    private static final int SLICE_OFFSET = 24;

    private ThreadPriorities() {}

    /** Adjusts the threads that exist now. Requires Linux. */
    static void adjustThreads() {
        NativeFunction getPriority =
                new NativeFunction("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
        int processNice = (int) requireNonNull(getPriority.call(0, 0));
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                long threadId = Long.parseLong(thread.getFileName().toString());
                String name = readName(thread);
                if (name.equals(JOURNAL_NAME)) {
                    setAttributes(threadId, processNice, JOURNAL_SLICE_NANOS);
                } else if (name.startsWith(BACKGROUND_PREFIX)) {
                    setAttributes(threadId, processNice + BACKGROUND_NICE_INCREMENT, 0);
                }
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(ThreadPriorities.class).warn("Cannot list the threads: {}", e.toString());
        }
    }

    /** The name, or an empty string if the thread has ended. */
    private static String readName(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).strip();
        } catch (IOException _) {
            return "";
        }
    }

    /** A {@code sliceNanos} of 0 is the kernel's default. Older C libraries have no function for this system call. */
    private static void setAttributes(long threadId, int nice, long sliceNanos) {
        Long callNumber = SCHED_SETATTR_NUMBERS.get(System.getProperty("os.arch"));
        if (callNumber == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
            attributes.set(JAVA_INT, NICE_OFFSET, nice);
            attributes.set(JAVA_LONG, SLICE_OFFSET, sliceNanos);
            new NativeFunction("syscall", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG))
                    .call(callNumber, threadId, attributes, 0L);
        }
    }
}

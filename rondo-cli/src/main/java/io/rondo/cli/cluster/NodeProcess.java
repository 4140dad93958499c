package io.rondo.cli.cluster;

import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;

/**
 * The process recorded in a node's directory. Its start time is recorded beside its PID, so that no signal reaches
 * another process that has reused the PID.
 */
final class NodeProcess {
    private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(10);

    /** Fields of {@code /proc/PID/stat}. */
    private record Stat(char state, int threadCount, String startTicks) {
        /** A zombie leader still holds its files while its other threads exit. */
        boolean hasExited() {
            return (state == 'Z' || state == 'X') && threadCount <= 1;
        }
    }

    private final Path pidFile;
    private final Path startTicksFile;

    NodeProcess(Path nodeDirectory) {
        pidFile = nodeDirectory.resolve("pid");
        startTicksFile = nodeDirectory.resolve("start-ticks");
    }

    /** Starts {@code builder} and records its process. */
    void start(ProcessBuilder builder) throws IOException {
        long pid = builder.start().pid();
        Files.writeString(startTicksFile, readStat(pid).map(Stat::startTicks).orElse(""));
        // Another command may read the file at any time.
        DurableFiles.write(pidFile, (pid + "\n").getBytes(StandardCharsets.US_ASCII));
    }

    /** The PID, if the process is running or paused. */
    OptionalLong findPid() throws IOException {
        if (!DurableFiles.exists(pidFile)) {
            return OptionalLong.empty();
        }
        long pid = Long.parseLong(Files.readString(pidFile).strip());
        String startTicks = Files.readString(startTicksFile);
        boolean isAlive = readStat(pid)
                .filter(stat -> stat.startTicks().equals(startTicks) && !stat.hasExited())
                .isPresent();
        return isAlive ? OptionalLong.of(pid) : OptionalLong.empty();
    }

    boolean isAlive() throws IOException {
        return findPid().isPresent();
    }

    /** Whether the process {@code pid} still runs after 2 s. A killed process closes its sockets before it has exited. */
    boolean staysAlive(OptionalLong pid) throws IOException {
        Instant deadline = Instant.now().plusSeconds(2);
        while (findPid().equals(pid) && Instant.now().isBefore(deadline)) {
            LockSupport.parkNanos(EXIT_POLL_INTERVAL.toNanos());
        }
        return findPid().equals(pid);
    }

    boolean isPaused() throws IOException {
        OptionalLong pid = findPid();
        return pid.isPresent()
                && readStat(pid.getAsLong()).filter(stat -> stat.state() == 'T').isPresent();
    }

    /** Returns whether the process has exited before {@code deadline}. */
    boolean awaitExit(Instant deadline) throws IOException, InterruptedException {
        while (isAlive()) {
            if (Instant.now().isAfter(deadline)) {
                return false;
            }
            Thread.sleep(EXIT_POLL_INTERVAL);
        }
        return true;
    }

    /** Signals those of {@code processes} that are alive, all at once. */
    static void sendSignal(String signal, List<NodeProcess> processes) throws IOException, InterruptedException {
        List<String> pids = new ArrayList<>();
        for (NodeProcess process : processes) {
            process.findPid().ifPresent(pid -> pids.add(String.valueOf(pid)));
        }
        if (!pids.isEmpty()) {
            // Java cannot send SIGSTOP, and the shell's kill needs no package. It fails only for an exited process.
            new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + String.join(" ", pids))
                    .start()
                    .waitFor();
        }
    }

    private static Optional<Stat> readStat(long pid) {
        String text;
        try {
            text = Files.readString(Path.of("/proc", String.valueOf(pid), "stat"), StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            return Optional.empty();
        }
        // The fields after the command name start with number 3 of proc(5).
        String[] fields = text.substring(text.lastIndexOf(')') + 2).split(" ", -1);
        return Optional.of(new Stat(fields[0].charAt(0), Integer.parseInt(fields[20 - 3]), fields[22 - 3]));
    }
}

package io.rondo.server.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** What Linux tells about the clock of {@link System#nanoTime}. */
final class KernelClocks {
    private static final int READING_COUNT = 3;

    private final Path procDirectory;

    KernelClocks(Path procDirectory) {
        this.procDirectory = procDirectory;
    }

    /** The boot ID, followed by the offset of a time namespace that has one. Empty on other platforms. */
    String readMonotonicClockId() {
        return String.join("", readLines("sys/kernel/random/boot_id"))
                + readLines("self/timens_offsets").stream()
                        .filter(line -> line.matches("monotonic.*[1-9].*"))
                        .collect(Collectors.joining());
    }

    /** {@code CLOCK_BOOTTIME} minus {@code CLOCK_MONOTONIC}, to 10 ms. A delay of the thread lowers a reading, so the highest counts. */
    long readSuspendedMicros() {
        long suspendedMicros = 0;
        for (int index = 0; index < READING_COUNT; index++) {
            for (String line : readLines("uptime")) {
                long bootMicros = new BigDecimal(line.substring(0, line.indexOf(' ')))
                        .movePointRight(6)
                        .longValue();
                long readingMicros = bootMicros - System.nanoTime() / 1000;
                suspendedMicros = index == 0 ? readingMicros : Math.max(suspendedMicros, readingMicros);
            }
        }
        return suspendedMicros;
    }

    private List<String> readLines(String name) {
        Path file = procDirectory.resolve(name);
        try {
            return Files.isReadable(file) ? Files.readAllLines(file) : List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package io.rondo.server.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KernelClocksTest {
    @TempDir
    private Path directory;

    @Test
    void onlyAMonotonicOffsetChangesTheClockId() throws IOException {
        writeFile("sys/kernel/random/boot_id", "boot-1\n");
        writeFile("self/timens_offsets", "monotonic           0         0\nboottime          500         0\n");
        assertThat(new KernelClocks(directory).readMonotonicClockId()).isEqualTo("boot-1");

        writeFile("self/timens_offsets", "monotonic       86400         0\nboottime            0         0\n");
        assertThat(new KernelClocks(directory).readMonotonicClockId())
                .startsWith("boot-1")
                .contains("86400");
    }

    @Test
    void suspendedTimeIsTheLeadOfTheBootClock() throws IOException {
        writeFile("uptime", "9000000.25 17.00\n");
        long startMicros = System.nanoTime() / 1000;

        long suspendedMicros = new KernelClocks(directory).readSuspendedMicros();

        assertThat(9_000_000_250_000L - suspendedMicros).isBetween(startMicros, System.nanoTime() / 1000);
    }

    private void writeFile(String name, String contents) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        Files.writeString(directory.resolve(name), contents);
    }
}

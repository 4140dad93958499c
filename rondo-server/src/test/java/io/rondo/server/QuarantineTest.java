package io.rondo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.server.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuarantineTest {
    @Test
    void secondDamageEndsWithAnExitCodeThatPreventsRestarts(@TempDir Path path) throws IOException {
        try (DataDirectory directory = DataDirectory.lock(path)) {
            assertThatThrownBy(() -> Server.runWithOneQuarantine(directory, _ -> {
                        Files.writeString(path.resolve("identity"), "damaged");
                        directory.loadIdentity(1);
                    }))
                    .isInstanceOf(RepeatedDamageException.class);
        }

        assertThat(path.toFile().list())
                .filteredOn(name -> name.startsWith("quarantine-"))
                .hasSize(1);
        assertThat(Files.readAllLines(Path.of("../packaging/rondo.service")))
                .contains("RestartPreventExitStatus=" + RepeatedDamageException.EXIT_CODE);
    }
}

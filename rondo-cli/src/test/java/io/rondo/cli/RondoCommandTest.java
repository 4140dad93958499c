package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cli.TestCluster.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RondoCommandTest {
    @Test
    void namesAMissingTlsFile(@TempDir Path directory) {
        CommandResult result = TestCluster.runRondo("admin", "status", "--tls-directory", directory.toString());

        assertThat(result.exitCode()).isOne();
        assertThat(result.err()).contains(directory.resolve("ca.crt") + ": no such file or directory");
    }
}

package io.rondo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeOptionsIT {
    @ParameterizedTest
    @CsvSource({"-XX:MaxRAM=2g, 512", "-XX:MaxRAM=8g, 2048", "-XX:MaxRAM=512g, 4096", "-Xmx6g, 6144"})
    void heapFollowsTheMemoryLimit(String option, long expectedHeapMib) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + Path.of(System.getProperty("rondo.home"), "bin", "node.options"),
                        option,
                        "-Xms16m",
                        "-XX:+PrintFlagsFinal",
                        "-version")
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .containsPattern(" MaxHeapSize += " + (expectedHeapMib << 20) + " ");
    }
}

package io.rondo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeOptionsIT {
    @ParameterizedTest
    @CsvSource({"-XX:MaxRAM=2g, 512", "-XX:MaxRAM=8g, 2048", "-XX:MaxRAM=512g, 4096", "-Xmx6g, 6144"})
    void heapFollowsTheMemoryLimit(String option, long expectedHeapMib) throws IOException {
        assertThat(readFinalFlags(option)).containsPattern(" MaxHeapSize += " + (expectedHeapMib << 20) + " ");
    }

    @Test
    void cacheHoldsNoInstructionsOfTheBuildMachine() throws IOException {
        assertThat(readFinalFlags("-XX:MaxRAM=2g")).containsPattern(" AOTAdapterCaching += false .*command line");
    }

    private static String readFinalFlags(String option) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + Path.of(System.getProperty("rondo.home"), "bin", "node.options"),
                        option,
                        "-Xms16m",
                        "-XX:+PrintFlagsFinal",
                        "-version")
                .redirectErrorStream(true)
                .start();

        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }
}

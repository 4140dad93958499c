package io.rondo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

    /** G1 returned the free heap after a marking cycle, and later took it back in a pause of over a second. */
    @Test
    void heapKeepsItsSizeAfterACollection(@TempDir Path directory) throws IOException {
        Path program = Files.writeString(
                directory.resolve("HeapSize.java"),
                "void main() { System.gc(); IO.println(\"heap=\" + (Runtime.getRuntime().totalMemory() >> 20)); }");

        assertThat(runJava("-Xmx256m", program.toString())).contains("heap=256");
    }

    private static String readFinalFlags(String option) throws IOException {
        return runJava(option, "-Xms16m", "-XX:+PrintFlagsFinal", "-version");
    }

    private static String runJava(String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("rondo.home"), "bin", "node.options"));
        builder.command().addAll(List.of(arguments));
        Process process = builder.redirectErrorStream(true).start();

        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }
}

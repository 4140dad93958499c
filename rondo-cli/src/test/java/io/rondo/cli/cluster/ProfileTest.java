package io.rondo.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProfileTest {
    @ParameterizedTest
    @EnumSource(Profile.class)
    void usesTheAheadOfTimeCacheIfItExists(Profile profile, @TempDir Path libraryDirectory) throws Exception {
        assertThat(profile.getCacheOptions(libraryDirectory)).isEmpty();
        Path cacheFile = Files.createFile(libraryDirectory.resolve("node.aot"));
        assertThat(profile.getCacheOptions(libraryDirectory)).contains("-XX:AOTCache=" + cacheFile);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void heapStartsAtALowerMaximumOfTheUser(int cpusPerNode) throws Exception {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@../bin/node.options");
        command.addAll(Profile.DEFAULT.getJvmOptions(3, cpusPerNode));
        command.addAll(List.of("-Xmx64m", "-XX:+PrintFlagsFinal", "-version"));

        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .containsPattern("InitialHeapSize += " + (64 << 20) + " ");
        assertThat(process.waitFor()).isZero();
    }
}

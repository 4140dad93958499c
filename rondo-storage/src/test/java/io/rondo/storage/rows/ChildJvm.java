package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs the part of a test that needs its own heap limit or environment. */
final class ChildJvm {
    private static final int TIMEOUT_SECONDS = 120;

    private ChildJvm() {}

    /** A JVM with a heap of 64 MiB. */
    static ProcessBuilder createBuilder(Class<?> mainClass, String... arguments) {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName());
        builder.command().addAll(List.of(arguments));
        return builder;
    }

    /** Runs {@code mainClass} with a preloaded library that is compiled from C. Its argument is an empty subdirectory. */
    static void assertSuccessWithLibrary(Class<?> mainClass, String librarySource, Path directory)
            throws IOException, InterruptedException {
        Path source = Files.writeString(directory.resolve("library.c"), librarySource);
        String library = directory.resolve("library.so").toString();
        Path logFile = directory.resolve("log");
        assertSuccess(new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library, source.toString()), logFile);

        ProcessBuilder builder = createBuilder(
                mainClass, Files.createDirectory(directory.resolve("rows")).toString());
        builder.environment().put("LD_PRELOAD", library);
        assertSuccess(builder, logFile);
    }

    static void assertSuccess(ProcessBuilder builder, Path logFile) throws IOException, InterruptedException {
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS))
                    .as("exit before the timeout")
                    .isTrue();
            assertThat(process.exitValue())
                    .as("exit status after the output %s", Files.readString(logFile))
                    .isZero();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }
}

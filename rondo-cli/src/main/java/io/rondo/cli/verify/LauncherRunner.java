package io.rondo.cli.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rondo.verify.fault.CommandRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs commands with the {@code bin/rondo} of another release. The output includes the standard error. */
record LauncherRunner(Path launcher) implements CommandRunner {
    @Override
    public String runCommand(List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(arguments);
        command.addFirst(launcher.toAbsolutePath().toString());
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        CompletableFuture.delayedExecutor(InProcessRunner.TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .execute(process::destroyForcibly);
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0) {
            throw new IOException(
                    "'" + String.join(" ", command) + "' exited with " + exitCode + ": " + output.strip());
        }
        return output;
    }
}

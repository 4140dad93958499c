package io.rondo.cli.verify;

import io.rondo.cli.RondoCommand;
import io.rondo.verify.fault.CommandRunner;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs commands in this process, which saves a JVM start for each fault. */
final class InProcessRunner implements CommandRunner {
    static final long TIMEOUT_SECONDS = 90;

    @Override
    public String runCommand(List<String> arguments) throws IOException {
        String description = "'rondo " + String.join(" ", arguments) + "'";
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        FutureTask<Integer> command = new FutureTask<>(() -> RondoCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments.toArray(String[]::new)));
        Thread.ofPlatform().daemon().start(command);
        try {
            if (command.get(TIMEOUT_SECONDS, TimeUnit.SECONDS) != 0) {
                throw new IOException(
                        description + " failed: " + errors.toString().strip());
            }
            return output.toString();
        } catch (TimeoutException | ExecutionException e) {
            String lastLine = errors.toString().lines().reduce("", (_, line) -> line);
            throw new IOException(description + " did not finish (" + e + "): " + lastLine, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(description + " was interrupted");
        } finally {
            command.cancel(true);
        }
    }
}

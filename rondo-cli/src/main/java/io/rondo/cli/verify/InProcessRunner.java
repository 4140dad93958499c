package io.rondo.cli.verify;

import io.rondo.cli.RondoCommand;
import io.rondo.verify.fault.CommandRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;

/** Runs commands in this process, which saves a JVM start for each fault. */
final class InProcessRunner implements CommandRunner {
    @Override
    public void runCommand(List<String> arguments) throws IOException {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int exitCode = RondoCommand.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(arguments.toArray(String[]::new));
        if (exitCode != 0) {
            throw new IOException("'rondo " + String.join(" ", arguments) + "' exited with " + exitCode + ": "
                    + output.toString().strip());
        }
    }
}

package io.rondo.verify.fault;

import java.io.IOException;
import java.util.List;

/** Runs one {@code rondo} command. */
@FunctionalInterface
public interface CommandRunner {
    /** Returns the command's standard output, and throws if it fails or hangs. */
    String runCommand(List<String> arguments) throws IOException;
}

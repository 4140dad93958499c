package io.rondo.verify.fault;

import java.io.IOException;
import java.util.List;

/** Runs one {@code rondo} command. */
@FunctionalInterface
public interface CommandRunner {
    /** Returns when the command has ended, and throws with its output if it failed. */
    void runCommand(List<String> arguments) throws IOException;
}

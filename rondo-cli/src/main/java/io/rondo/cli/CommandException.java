package io.rondo.cli;

/** Ends a command with exit code 1 and a message for the operator, without a stack trace. */
public final class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }
}

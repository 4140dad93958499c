package io.rondo.verify.check;

import java.util.List;

/** A broken promise. {@code requests} holds the IDs of the requests in the history that show it. */
public record Violation(Promise promise, String message, List<Long> requests) {}

package io.rondo.workload.load;

/** A {@link BulkRun} ended before all of its operations had succeeded. */
final class IncompleteStepException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final int remainingCount;

    IncompleteStepException(String step, int remainingCount, Throwable cause) {
        super("Step '" + step + "' failed: " + cause.getMessage(), cause);
        this.remainingCount = remainingCount;
    }

    int getRemainingCount() {
        return remainingCount;
    }
}

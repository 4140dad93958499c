package io.rondo.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;

/** Waits for a condition, and reports now and then why it does not hold. */
public final class Poller {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

    /** A condition that needs I/O. */
    @FunctionalInterface
    public interface Condition {
        /** Empty if the condition holds; otherwise what is still missing. */
        Optional<String> findUnmetCondition() throws IOException, InterruptedException;
    }

    private Poller() {}

    /** Throws {@link CommandException} when {@code timeout} has passed. */
    public static void waitUntil(Condition condition, Duration timeout, PrintWriter progress)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Duration nextReport = REPORT_INTERVAL;
        for (Optional<String> unmetCondition = condition.findUnmetCondition();
                unmetCondition.isPresent();
                unmetCondition = condition.findUnmetCondition()) {
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            if (elapsed.compareTo(timeout) > 0) {
                throw new CommandException("timed out after " + timeout.toSeconds() + " s: " + unmetCondition.get());
            }
            if (elapsed.compareTo(nextReport) > 0) {
                progress.printf("[%d s] %s%n", elapsed.toSeconds(), unmetCondition.get());
                nextReport = elapsed.plus(REPORT_INTERVAL);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}

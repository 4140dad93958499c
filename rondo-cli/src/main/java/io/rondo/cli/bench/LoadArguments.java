package io.rondo.cli.bench;

import io.rondo.workload.load.LoadOptions;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that say how much load to offer. */
final class LoadArguments {
    @Option(
            names = {"--concurrency", "--clients"},
            paramLabel = "COUNT",
            description = "Requests in flight (default: 256; drop: 5000; large-value, paged, queue: 16). "
                    + "With --rate, their upper bound (default: 1000 a session).")
    private @Nullable Integer concurrency;

    @Option(
            names = "--rate",
            paramLabel = "OPS",
            description = "Run an open loop at this many operations a second; 0 runs a closed loop.")
    private int ratePerSecond;

    @Option(
            names = "--sessions",
            paramLabel = "COUNT",
            description = "Driver sessions, each with one thread; 0 derives the count from the load.")
    private int sessionCount;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Load that is checked but not measured.")
    private int warmUpSeconds = 10;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured interval; 0 only preloads.")
    private int durationSeconds = 30;

    LoadOptions toOptions(int defaultConcurrency) {
        int derivedConcurrency = ratePerSecond > 0
                ? LoadOptions.getOpenLoopConcurrency(ratePerSecond, sessionCount)
                : defaultConcurrency;
        return new LoadOptions(
                Objects.requireNonNullElse(concurrency, derivedConcurrency),
                ratePerSecond,
                sessionCount,
                Duration.ofSeconds(durationSeconds == 0 ? 0 : warmUpSeconds),
                Duration.ofSeconds(durationSeconds));
    }
}

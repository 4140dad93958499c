package io.rondo.cql.request;

import io.rondo.protocol.host.Clock;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * The one limit on the time that a request waits in queues, from its socket to its proposal. A queue refuses a request that it still
 * holds at the deadline. The limit is on waiting, not on work, so that long requests can finish:
 *
 * <ul>
 *   <li>It is paused while the request computes at low priority or fetches metadata.
 *   <li>Some {@linkplain JobKind kinds} of expensive requests extend it, once.
 *   <li>A request that has called the database, such as a scan, has the whole timeout for each further step.
 * </ul>
 *
 * <p>One thread at a time uses it until {@link #markStarted}. See journal/request-pipeline.md.
 */
public final class Deadline {
    private final int baseTimeoutMillis;

    /** The remaining time while {@link #isPaused}, otherwise a monotonic time. */
    private long micros;

    private short extensionSeconds;
    private boolean isPaused;
    private boolean isStarted;

    public Deadline(long arrivalMicros, long timeoutMicros) {
        baseTimeoutMillis = Math.clamp(timeoutMicros / 1000, 1, Integer.MAX_VALUE);
        micros = arrivalMicros + timeoutMicros;
    }

    /** Valid only until the deadline is first paused or extended. */
    long getArrivalMicros() {
        return micros - TimeUnit.MILLISECONDS.toMicros(baseTimeoutMillis);
    }

    /** Ends a pause, and returns the monotonic time until which the request may stay in the queue that it now enters. */
    public long enterQueue(Clock clock) {
        if (isStarted) {
            return clock.getMonotonicMicros()
                    + TimeUnit.MILLISECONDS.toMicros(baseTimeoutMillis)
                    + TimeUnit.SECONDS.toMicros(extensionSeconds);
        }
        if (isPaused) {
            isPaused = false;
            micros += clock.getMonotonicMicros();
        }
        return micros;
    }

    /** Like {@link #enterQueue}, but returns the time that remains. */
    Duration enterQueueOf(JobKind kind, Clock clock) {
        if (kind.getExtensionSeconds() > extensionSeconds) {
            micros += TimeUnit.SECONDS.toMicros(kind.getExtensionSeconds() - extensionSeconds);
            extensionSeconds = kind.getExtensionSeconds();
        }
        return Duration.of(enterQueue(clock) - clock.getMonotonicMicros(), ChronoUnit.MICROS);
    }

    /** The time from now until the next queue does not count. */
    void pause(Clock clock) {
        if (!isPaused && !isStarted) {
            isPaused = true;
            micros -= clock.getMonotonicMicros();
        }
    }

    /** Records the first call of the database. */
    void markStarted() {
        isStarted = true;
    }
}

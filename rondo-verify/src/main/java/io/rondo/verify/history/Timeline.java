package io.rondo.verify.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** The one clock of a recording: monotonic, and zero at its creation. */
public final class Timeline {
    private final long originNanos = System.nanoTime();
    private final Instant originInstant = Instant.now();

    public long getMicros() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - originNanos);
    }

    public Instant toInstant(long micros) {
        return originInstant.plus(micros, ChronoUnit.MICROS);
    }

    public void sleepUntil(long micros) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(micros - getMicros());
    }
}

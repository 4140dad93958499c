package io.rondo.verify.history;

import java.util.concurrent.TimeUnit;

/** The one clock of a recording: monotonic, and zero at its creation. */
public final class Timeline {
    private final long originNanos = System.nanoTime();

    public long getMicros() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - originNanos);
    }

    public void sleepUntil(long micros) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(micros - getMicros());
    }
}

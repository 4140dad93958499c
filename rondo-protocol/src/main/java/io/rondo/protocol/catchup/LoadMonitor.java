package io.rondo.protocol.catchup;

import io.rondo.protocol.Settings;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.ReplicaState;

/**
 * Tells whether clients are waiting for this engine's processor, from how late a timer fires. That covers every cause:
 * the load itself, code that is not yet compiled, and other threads. The timer runs only while copies ask.
 */
final class LoadMonitor {
    /** About 400 writes a second. With fewer, a slower copy would shorten no queue. */
    private static final int MIN_TRANSACTION_COUNT = 1000;

    private static final int SMOOTHING_SAMPLE_COUNT = 16;
    private static final int TOLERATED_DELAYS_PER_RETRY = 5;

    private final Settings settings;
    private final Scheduler scheduler;
    private final ReplicaState state;
    private Scheduler.Timer timer = Scheduler.Timer.NONE;
    private long smoothedDelayMicros;
    private long busyUntilMicros = Long.MIN_VALUE;
    private long saturatedUntilMicros = Long.MIN_VALUE;
    private long sampleUntilMicros;

    LoadMonitor(Settings settings, Scheduler scheduler, ReplicaState state) {
        this.settings = settings;
        this.scheduler = scheduler;
        this.state = state;
    }

    boolean hasClientLoad() {
        return state.getTxnCount() >= MIN_TRANSACTION_COUNT;
    }

    /** The highest load of the last barrier interval. */
    Load getLoad() {
        if (!hasClientLoad()) {
            return Load.NORMAL;
        }
        long nowMicros = scheduler.getNowMicros();
        sampleUntilMicros = nowMicros + 2 * settings.requestTimeoutMicros();
        if (!timer.isScheduled()) {
            scheduleSample(nowMicros);
        }
        return nowMicros < saturatedUntilMicros
                ? Load.SATURATED
                : nowMicros < busyUntilMicros ? Load.BUSY : Load.NORMAL;
    }

    private void scheduleSample(long nowMicros) {
        long intervalMicros = settings.minRetryMicros();
        timer = scheduler.schedule(intervalMicros, () -> takeSample(nowMicros + intervalMicros));
    }

    private void takeSample(long dueMicros) {
        long nowMicros = scheduler.getNowMicros();
        smoothedDelayMicros += (nowMicros - dueMicros - smoothedDelayMicros) / SMOOTHING_SAMPLE_COUNT;
        if (smoothedDelayMicros > settings.minRetryMicros() / TOLERATED_DELAYS_PER_RETRY) {
            busyUntilMicros = nowMicros + settings.barrierIntervalMicros();
        }
        if (smoothedDelayMicros > settings.minRetryMicros()) {
            saturatedUntilMicros = busyUntilMicros;
        }
        if (nowMicros < sampleUntilMicros) {
            scheduleSample(nowMicros);
        }
    }
}

package io.rondo.protocol.admission;

import io.rondo.protocol.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * The ranges whose replicas have refused a transaction for lack of memory. A refused transaction takes memory there too, until
 * it is evicted, so attempts at a constant rate could keep them full. The delay therefore doubles while refusals continue.
 */
final class FullRanges {
    /** The longest delay, in multiples of the replicas' {@code retryDelayMicros}. It exceeds the time until an eviction. */
    private static final int MAX_DELAY_FACTOR = 8;

    private record Delay(long durationMicros, long endMicros) {}

    private final Scheduler scheduler;
    private final @Nullable Delay[] delaysByRange;

    FullRanges(Scheduler scheduler, int rangeCount) {
        this.scheduler = scheduler;
        this.delaysByRange = new Delay[rangeCount];
    }

    boolean contains(int range) {
        Delay delay = delaysByRange[range];
        return delay != null && scheduler.getNowMicros() < delay.endMicros();
    }

    void recordRefusal(int range, long retryDelayMicros) {
        if (contains(range)) {
            return;
        }
        long nowMicros = scheduler.getNowMicros();
        long maxDelayMicros = MAX_DELAY_FACTOR * retryDelayMicros;
        Delay previous = delaysByRange[range];
        long durationMicros = previous != null && nowMicros - previous.endMicros() < maxDelayMicros
                ? Math.min(2 * previous.durationMicros(), maxDelayMicros)
                : retryDelayMicros;
        delaysByRange[range] = new Delay(durationMicros, nowMicros + durationMicros);
    }
}

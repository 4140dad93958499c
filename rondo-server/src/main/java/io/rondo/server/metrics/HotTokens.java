package io.rondo.server.metrics;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Estimates the request rates of the busiest tokens of one loop from a sample. One thread records; any reads. */
final class HotTokens {
    static final long WINDOW_MICROS = 5_000_000;
    static final int REPORTED_COUNT = 10;

    private static final int SAMPLING_INTERVAL = 16;
    private static final int MAX_TRACKED_COUNT = 1024;

    private record Window(long endMicros, Map<Long, Double> requestsPerSecond) {}

    private final Long2IntOpenHashMap sampleCounts = new Long2IntOpenHashMap();
    private long windowStartMicros;
    private volatile Window lastWindow = new Window(0, Map.of());

    void record(long token, long nowMicros) {
        if (ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) != 0) {
            return;
        }
        if (nowMicros - windowStartMicros >= WINDOW_MICROS) {
            finishWindow(nowMicros);
        }
        // A hot token is among the first ones sampled, so later ones need no entry.
        if (sampleCounts.size() < MAX_TRACKED_COUNT || sampleCounts.containsKey(token)) {
            sampleCounts.addTo(token, 1);
        }
    }

    /** The requests per second of the busiest tokens in the last window, if that is recent. */
    Map<Long, Double> getRates(long nowMicros) {
        Window window = lastWindow;
        return nowMicros - window.endMicros() < 2 * WINDOW_MICROS ? window.requestsPerSecond() : Map.of();
    }

    private void finishWindow(long nowMicros) {
        double ratePerSample = SAMPLING_INTERVAL * 1e6 / (nowMicros - windowStartMicros);
        lastWindow = new Window(
                nowMicros,
                sampleCounts.long2IntEntrySet().stream()
                        .sorted(Comparator.comparingInt(Long2IntMap.Entry::getIntValue)
                                .reversed())
                        .limit(REPORTED_COUNT)
                        .collect(Collectors.toMap(
                                Long2IntMap.Entry::getLongKey, entry -> entry.getIntValue() * ratePerSample)));
        sampleCounts.clear();
        windowStartMicros = nowMicros;
    }
}

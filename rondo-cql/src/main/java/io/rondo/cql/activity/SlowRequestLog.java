package io.rondo.cql.activity;

import io.rondo.cql.CqlException;
import io.rondo.protocol.row.Keys;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Logs the slow requests of one event loop. Each statement gets one line a second, so that frequent ones do not hide a rare one. */
final class SlowRequestLog {
    private static final long INTERVAL_MICROS = 1_000_000;
    private static final int MAX_LINES_PER_INTERVAL = 8;

    private final AtomicLong thresholdMicros;
    private final Consumer<String> output;
    private long intervalEndMicros = Long.MIN_VALUE;
    private int lineCount;
    private long unloggedCount;

    SlowRequestLog(AtomicLong thresholdMicros, Consumer<String> output) {
        this.thresholdMicros = thresholdMicros;
        this.output = output;
    }

    boolean isSlow(long durationMicros) {
        return durationMicros >= thresholdMicros.get();
    }

    void logRequest(
            RequestActivity request, @Nullable CqlException error, StatementStatistics statistics, long nowMicros) {
        if (nowMicros >= intervalEndMicros) {
            intervalEndMicros = nowMicros + INTERVAL_MICROS;
            lineCount = 0;
        }
        if (nowMicros < statistics.nextLogMicros || lineCount == MAX_LINES_PER_INTERVAL) {
            unloggedCount++;
            return;
        }
        output.accept(
                "latency_ms=%d outcome=%s client=%s role=%s table=%s token=%s unlogged_slow_requests=%d statement=%s"
                        .formatted(
                                (nowMicros - request.arrivalMicros) / 1000,
                                RequestActivity.describeOutcome(error),
                                request.client.formatAddress(),
                                ClientActivity.sanitizeText(request.client.role),
                                request.getLabel().formatTables(),
                                request.getRowKeys().stream()
                                        .findFirst()
                                        .map(key -> Long.toString(Keys.getToken(key)))
                                        .orElse("none"),
                                unloggedCount,
                                request.getLabel().getText()));
        statistics.nextLogMicros = nowMicros + INTERVAL_MICROS;
        lineCount++;
        unloggedCount = 0;
    }
}

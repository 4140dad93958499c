package io.rondo.cql.metadata;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.driver.Driver;
import io.rondo.cql.driver.DriverTrait;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.host.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Knows which {@link StampedWrite}s of this node's clients a driver may resend for lack of a response. Thread-safe. */
public final class ResponseTracker {
    /** A driver resends as soon as the connection closes. This exceeds the time for which it then waits. */
    private static final Duration ABORT_RETENTION = Duration.ofSeconds(15);

    private static final int MAX_ABORTED_CONNECTION_COUNT = 100_000;

    /** The Java driver debounces its schema refresh for a second, and then polls for schema agreement every 200 ms. */
    private static final long JAVA_SCHEMA_REFRESH_MICROS = 1_250_000;

    private static final int MAX_METADATA_RESPONSE_COUNT = 10_000;

    private final Clock clock;

    private final Map<WriteOrigin, Integer> pendingCounts = new ConcurrentHashMap<>();
    private final Cache<Long, Boolean> abortedConnectionIds;

    /** The monotonic time from which the response to a statement on the schema or the roles counts as sent. */
    private final Cache<WriteOrigin, Long> metadataResponseMicros;

    public ResponseTracker(Clock clock) {
        this.clock = clock;
        abortedConnectionIds = createCache(clock, ABORT_RETENTION, MAX_ABORTED_CONNECTION_COUNT);
        metadataResponseMicros = createCache(clock, Duration.ofMinutes(1), MAX_METADATA_RESPONSE_COUNT);
    }

    private static <K, V> Cache<K, V> createCache(Clock clock, Duration retention, int maxSize) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(() -> TimeUnit.MICROSECONDS.toNanos(clock.getMonotonicMicros()))
                .expireAfterWrite(retention)
                .maximumSize(maxSize)
                .build();
    }

    public ResponseStatus getStatus(WriteOrigin origin) {
        boolean isPending = pendingCounts.containsKey(origin);
        if (abortedConnectionIds.getIfPresent(origin.connectionId()) != null) {
            return ResponseStatus.POSSIBLY_LOST;
        }
        return isPending ? ResponseStatus.PENDING : getSentStatus(origin);
    }

    private ResponseStatus getSentStatus(WriteOrigin origin) {
        Long sentMicros = metadataResponseMicros.getIfPresent(origin);
        if (sentMicros == null) {
            return ResponseStatus.SENT;
        }
        long ageMicros = clock.getMonotonicMicros() - sentMicros;
        if (ageMicros < 0) {
            return ResponseStatus.PROCESSING;
        }
        return ageMicros < WriteStamp.MAX_REORDERING_MICROS ? ResponseStatus.SENT : ResponseStatus.RECEIVED;
    }

    /** Records that a connection has closed, and its driver may lack responses. */
    public void recordAbort(Driver driver, long connectionId) {
        if (driver.has(DriverTrait.RESENDS_WITH_NEW_TIMESTAMP) || driver.has(DriverTrait.RESENDS_ANY_WRITE)) {
            abortedConnectionIds.put(connectionId, true);
        }
    }

    public void addPendingWrite(WriteOrigin origin) {
        pendingCounts.merge(origin, 1, Integer::sum);
    }

    /** Must precede {@link #removePendingWrite}. */
    public void recordMetadataResponse(WriteOrigin origin, boolean startsJavaSchemaRefresh) {
        metadataResponseMicros.put(
                origin, clock.getMonotonicMicros() + (startsJavaSchemaRefresh ? JAVA_SCHEMA_REFRESH_MICROS : 0));
    }

    public void removePendingWrite(WriteOrigin origin) {
        pendingCounts.computeIfPresent(origin, (_, count) -> count == 1 ? null : count - 1);
    }
}

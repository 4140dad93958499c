package io.rondo.cql.request;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.host.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Knows which writes of this node's clients a driver may resend for lack of a response. Thread-safe. */
public final class ResponseTracker {
    /** A driver resends as soon as the connection closes. This exceeds the time for which it then waits. */
    private static final Duration ABORT_RETENTION = Duration.ofSeconds(15);

    private static final int MAX_ABORTED_CONNECTION_COUNT = 100_000;

    /** The Java driver debounces its schema refresh for a second, and then polls for schema agreement every 200 ms. */
    private static final long JAVA_SCHEMA_REFRESH_MICROS = 1_250_000;

    private static final int MAX_METADATA_RESPONSE_COUNT = 10_000;

    private final Clock clock;

    private final Map<WriteOrigin, Integer> pendingCounts = new ConcurrentHashMap<>();
    private final Cache<Long, Boolean> abortedConnectionIds = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(ABORT_RETENTION)
            .maximumSize(MAX_ABORTED_CONNECTION_COUNT)
            .build();

    /** The monotonic time from which the response to a statement on the schema or the roles counts as sent. */
    private final Cache<WriteOrigin, Long> metadataResponseMicros = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(Duration.ofMinutes(1))
            .maximumSize(MAX_METADATA_RESPONSE_COUNT)
            .build();

    ResponseTracker(Clock clock) {
        this.clock = clock;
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

    /** Records that the connection has closed, and its driver may lack responses. Only the Java and Python drivers then resend what can be mistaken for a new write. */
    public void recordAbort(Session session) {
        if (session.getDriver().isJava() || session.getDriver().isPython()) {
            abortedConnectionIds.put(session.getConnectionId(), true);
        }
    }

    void addPendingWrite(WriteOrigin origin) {
        pendingCounts.merge(origin, 1, Integer::sum);
    }

    /** Must precede {@link #removePendingWrite}. */
    void recordMetadataResponse(WriteOrigin origin, boolean startsJavaSchemaRefresh) {
        metadataResponseMicros.put(
                origin, clock.getMonotonicMicros() + (startsJavaSchemaRefresh ? JAVA_SCHEMA_REFRESH_MICROS : 0));
    }

    void removePendingWrite(WriteOrigin origin) {
        pendingCounts.computeIfPresent(origin, (_, count) -> count == 1 ? null : count - 1);
    }
}

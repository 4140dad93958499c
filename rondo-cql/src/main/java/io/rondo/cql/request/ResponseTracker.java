package io.rondo.cql.request;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Knows which writes of this node's clients a driver may resend for lack of a response. Thread-safe. */
public final class ResponseTracker {
    /** A driver resends as soon as the connection closes. This exceeds the time for which it then waits. */
    private static final Duration ABORT_RETENTION = Duration.ofSeconds(15);

    private static final int MAX_ABORTED_CONNECTION_COUNT = 100_000;

    private final Map<WriteOrigin, Integer> pendingCounts = new ConcurrentHashMap<>();
    private final Cache<Long, Boolean> abortedConnectionIds = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(ABORT_RETENTION)
            .maximumSize(MAX_ABORTED_CONNECTION_COUNT)
            .build();

    public ResponseStatus getStatus(WriteOrigin origin) {
        boolean isPending = pendingCounts.containsKey(origin);
        if (abortedConnectionIds.getIfPresent(origin.connectionId()) != null) {
            return ResponseStatus.POSSIBLY_LOST;
        }
        return isPending ? ResponseStatus.PENDING : ResponseStatus.SENT;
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

    void removePendingWrite(WriteOrigin origin) {
        pendingCounts.computeIfPresent(origin, (_, count) -> count == 1 ? null : count - 1);
    }
}

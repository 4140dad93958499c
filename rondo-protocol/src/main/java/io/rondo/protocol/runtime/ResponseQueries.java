package io.rondo.protocol.runtime;

import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.message.ResponseQuery;
import io.rondo.protocol.message.ResponseReport;
import io.rondo.protocol.ring.Ring;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Carries the host's questions about other nodes' responses to clients. They share the frames of transactions, and so need no packet or
 * wake-up of their own. Each is sent once: after {@link ResponseStatus#UNREACHABLE}, the host asks through the membership.
 */
public final class ResponseQueries {
    private record Query(Consumer<ResponseStatus> callback, Scheduler.Timer timeout) {}

    /** A node replies only when the write in question has finished, which can wait in a queue. */
    private static final long MIN_TIMEOUT_MICROS = 100_000;

    /** Keeps a late reply to an earlier incarnation from matching a query. */
    private static final int INCARNATION_SHIFT = 40;

    private final Ring ring;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final RoundTrips roundTrips;
    private final Outbox outbox;
    private final Long2ObjectMap<Query> queries = new Long2ObjectOpenHashMap<>();
    private BiConsumer<WriteOrigin, Consumer<ResponseStatus>> source =
            (_, callback) -> callback.accept(ResponseStatus.UNREACHABLE);
    private long nextQueryId;

    public ResponseQueries(
            int incarnation,
            Ring ring,
            Scheduler scheduler,
            FailureDetector failureDetector,
            RoundTrips roundTrips,
            Outbox outbox) {
        this.ring = ring;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.roundTrips = roundTrips;
        this.outbox = outbox;
        nextQueryId = (long) incarnation << INCARNATION_SHIFT;
    }

    /** {@code newSource} answers the queries of other nodes. It must run each callback on this engine's event loop. */
    public void setSource(BiConsumer<WriteOrigin, Consumer<ResponseStatus>> newSource) {
        source = newSource;
    }

    /** Asks the node of {@code origin} about a write to {@code token}. The feature level must be that of release 0.7.0. */
    public void fetchStatus(long token, WriteOrigin origin, Consumer<ResponseStatus> callback) {
        if (failureDetector.isSuspected(origin.nodeId())) {
            callback.accept(ResponseStatus.UNREACHABLE);
            return;
        }
        long queryId = nextQueryId++;
        int range = ring.getRange(token);
        Scheduler.Timer timeout = scheduler.schedule(
                MIN_TIMEOUT_MICROS + roundTrips.getTimeoutMicros(ring.getShards(range)),
                () -> finishQuery(queryId, ResponseStatus.UNREACHABLE));
        queries.put(queryId, new Query(callback, timeout));
        outbox.send(origin.nodeId(), new ResponseQuery(range, queryId, origin));
    }

    public void onQuery(Address sender, ResponseQuery query) {
        source.accept(query.origin(), status -> outbox.send(sender, new ResponseReport(query.queryId(), status)));
    }

    public void onReport(ResponseReport report) {
        finishQuery(report.queryId(), report.status());
    }

    private void finishQuery(long queryId, ResponseStatus status) {
        Query query = queries.remove(queryId);
        if (query != null) {
            query.timeout().cancel();
            query.callback().accept(status);
        }
    }
}

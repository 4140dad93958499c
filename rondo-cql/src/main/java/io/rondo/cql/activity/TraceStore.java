package io.rondo.cql.activity;

import io.rondo.cql.system.ClusterView;
import io.rondo.protocol.host.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The latest traces that this node has coordinated. Drivers read a trace through any node, so its ID ends with the ID of the node from which
 * the others fetch it. Thread-safe.
 */
public final class TraceStore {
    private static final int MAX_TRACE_COUNT = 1024;
    private static final long NODE_ID_MASK = 0xFF_FFFF;

    private final ClusterView cluster;
    private final Clock clock;
    private final RandomGenerator random;
    private final int localNodeId;
    private final SequencedMap<UUID, RequestTrace> traces = new LinkedHashMap<>();

    public TraceStore(ClusterView cluster, Clock clock, RandomGenerator random, int localNodeId) {
        this.cluster = cluster;
        this.clock = clock;
        this.random = random;
        this.localNodeId = localNodeId;
    }

    public TraceRecorder startTrace(long arrivalMicros) {
        long lowBits = Long.MIN_VALUE | ((random.nextLong() >>> 2) & ~NODE_ID_MASK) | localNodeId;
        return new TraceRecorder(
                RequestTrace.createTimeUuid(clock.getCalendarMicros(), lowBits), this, clock, arrivalMicros);
    }

    public synchronized List<RequestTrace> listLocalTraces() {
        return List.copyOf(traces.values());
    }

    /** The result of {@link ClusterView#fetchTrace} for this node. */
    public synchronized byte[] encodeLocalTrace(UUID id) {
        RequestTrace trace = traces.get(id);
        return trace == null ? new byte[0] : trace.encode();
    }

    /** The trace with {@code id}, or none if its coordinator has evicted it or does not answer. */
    public CompletableFuture<List<RequestTrace>> fetchTrace(UUID id) {
        int nodeId = (int) (id.getLeastSignificantBits() & NODE_ID_MASK);
        CompletableFuture<byte[]> encoded = nodeId == localNodeId
                ? CompletableFuture.completedFuture(encodeLocalTrace(id))
                : cluster.fetchTrace(nodeId, id);
        return encoded.thenApply(bytes -> bytes.length == 0 ? List.of() : List.of(RequestTrace.decode(id, bytes)));
    }

    synchronized void addTrace(RequestTrace trace) {
        traces.put(trace.id(), trace);
        if (traces.size() > MAX_TRACE_COUNT) {
            traces.pollFirstEntry();
        }
    }

    String getLocalHost() {
        return cluster.getLocalNode().peerAddress().getAddress().getHostAddress();
    }
}

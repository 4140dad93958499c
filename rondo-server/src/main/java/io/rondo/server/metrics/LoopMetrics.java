package io.rondo.server.metrics;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import io.rondo.server.loop.EventLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The measurements of one engine. Only its event loop records; any thread reads. */
public final class LoopMetrics implements Observer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoopMetrics.class);

    private final AtomicLongArray eventCounts = new AtomicLongArray(Event.values().length);
    private final LoopHistogram readLatencyMicros = new LoopHistogram(6, 21);
    private final LoopHistogram writeLatencyMicros = new LoopHistogram(6, 21);
    private final LoopHistogram batchSizes = new LoopHistogram(0, 10);
    private final LoopHistogram dependencyCounts = new LoopHistogram(0, 10);
    private final HotTokens hotTokens = new HotTokens();
    private final AtomicLong replicaDifferenceCount = new AtomicLong();
    private volatile int maxDependencyCount;

    @Override
    public void onEvent(Event event, int count) {
        eventCounts.setOpaque(event.ordinal(), eventCounts.getPlain(event.ordinal()) + count);
    }

    @Override
    public void onProposed(TxnId id, long[] tokens, int commandCount) {
        batchSizes.record(commandCount);
    }

    @Override
    public void onCommitted(TxnId id, Timestamp timestamp, long[] tokens, List<Dependencies> dependencies) {
        int dependencyCount = 0;
        for (Dependencies ofToken : dependencies) {
            dependencyCount = Math.max(dependencyCount, ofToken.pending().size());
        }
        dependencyCounts.record(dependencyCount);
        if (dependencyCount > maxDependencyCount) {
            maxDependencyCount = dependencyCount;
        }
    }

    @Override
    public void onReplicasDiffer(int range, long token, int peerNodeId) {
        LOGGER.error("The rows of token {} in range {} differ from those on node {}", token, range, peerNodeId);
        replicaDifferenceCount.incrementAndGet();
    }

    public long getReplicaDifferenceCount() {
        return replicaDifferenceCount.get();
    }

    /** Records a request that ends now. */
    public void recordRequest(RequestKind kind, long token, long startMicros) {
        long nowMicros = EventLoop.getMonotonicMicros();
        long latencyMicros = nowMicros - startMicros;
        getLatencyMicros(kind).record(latencyMicros);
        hotTokens.record(token, nowMicros);
    }

    public long getRequestCount() {
        return readLatencyMicros.getCount() + writeLatencyMicros.getCount();
    }

    /** The sum of the latencies of all requests. */
    public long getRequestMicros() {
        return readLatencyMicros.getSum() + writeLatencyMicros.getSum();
    }

    public long getEventCount(Event event) {
        return eventCounts.get(event.ordinal());
    }

    LoopHistogram getLatencyMicros(RequestKind kind) {
        return kind == RequestKind.READ ? readLatencyMicros : writeLatencyMicros;
    }

    LoopHistogram getBatchSizes() {
        return batchSizes;
    }

    LoopHistogram getDependencyCounts() {
        return dependencyCounts;
    }

    int getMaxDependencyCount() {
        return maxDependencyCount;
    }

    HotTokens getHotTokens() {
        return hotTokens;
    }
}

package io.rondo.protocol.host;

import java.util.HashMap;
import java.util.Map;

/** Selects one event loop of a node for work that any of them could do: the first that asks, while it keeps asking. Thread-safe. */
public final class LoopLeases {
    private record Lease(int loopIndex, long endMicros) {}

    private final Map<Object, Lease> leases = new HashMap<>();

    /** Takes or extends the lease on {@code key} unless another loop holds it, and returns the index of its holder. */
    public synchronized int acquireLease(Object key, int loopIndex, long nowMicros, long durationMicros) {
        Lease lease = leases.get(key);
        if (lease == null) {
            leases.values().removeIf(other -> other.endMicros() <= nowMicros);
        } else if (lease.loopIndex() != loopIndex && lease.endMicros() > nowMicros) {
            return lease.loopIndex();
        }
        leases.put(key, new Lease(loopIndex, nowMicros + durationMicros));
        return loopIndex;
    }
}

package io.rondo.protocol.coordinator;

import io.rondo.protocol.Settings;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.txn.TokenOutcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the bytes of the large commands that an engine has in flight, and admits the others in arrival order. Started
 * together, they would overflow the connections, which then drop messages, and all time out. See journal/large-writes.md.
 */
final class ByteWindow {
    /** A command and its outcome travel separately, and a connection queues 8 MiB. The last command may exceed this. */
    private static final int CAPACITY_BYTES = 2 << 20;
    /** The limits on the number of requests bound the bytes of shorter commands. */
    private static final int MAX_UNCOUNTED_BYTES = 4 << 10;

    /** The mean growth follows about this many of the last transactions. */
    private static final int GROWTH_SAMPLE_COUNT = 16;

    private record Admission(long startMicros, long byteCount) {}

    private final Settings settings;
    private final Scheduler scheduler;
    /** Oldest first. */
    private final LinkedHashMap<Request, Admission> admitted = new LinkedHashMap<>();

    private final LinkedHashMap<Request, CommandQueue> waiting = new LinkedHashMap<>();
    private long byteCount;
    /** The bytes by which recent outcomes exceeded their commands. A short update of a large row writes all of it. */
    private long meanGrowthBytes;

    ByteWindow(Settings settings, Scheduler scheduler) {
        this.settings = settings;
        this.scheduler = scheduler;
    }

    /** Whether {@code request} may start. If not, {@code queue} is flushed once it may. */
    boolean tryAcquire(Request request, CommandQueue queue) {
        if (estimateBytes(request) <= MAX_UNCOUNTED_BYTES || admitted.containsKey(request)) {
            return true;
        }
        waiting.put(request, queue);
        admitWaitingRequests();
        return admitted.containsKey(request);
    }

    void release(Request request) {
        if (!admitted.isEmpty()) {
            waiting.remove(request);
            Admission admission = admitted.remove(request);
            byteCount -= admission == null ? 0 : admission.byteCount();
            admitWaitingRequests();
        }
    }

    void recordOutcome(List<Request> batch, Outcome outcome) {
        long growthBytes = 0;
        for (long token : outcome.tokens()) {
            TokenOutcome part = outcome.findPart(token);
            for (Write write : part == null ? List.<Write>of() : part.effect().writes()) {
                growthBytes += write.getValueBytes();
            }
        }
        int commandCount = outcome.results().size();
        for (int index = 0; index < commandCount; index++) {
            growthBytes -= batch.get(index).encoded.length;
        }
        meanGrowthBytes +=
                (Math.max(0, growthBytes) / Math.max(1, commandCount) - meanGrowthBytes) / GROWTH_SAMPLE_COUNT;
    }

    private long estimateBytes(Request request) {
        return request.encoded.length + meanGrowthBytes;
    }

    private void admitWaitingRequests() {
        // A request that may be stuck must not hold up those on other tokens.
        long overdueMicros = scheduler.getNowMicros() - settings.requestTimeoutMicros() / 3;
        while (!admitted.isEmpty() && admitted.firstEntry().getValue().startMicros() < overdueMicros) {
            byteCount -= admitted.pollFirstEntry().getValue().byteCount();
        }
        while (!waiting.isEmpty() && byteCount < CAPACITY_BYTES) {
            Map.Entry<Request, CommandQueue> next = waiting.pollFirstEntry();
            Admission admission = new Admission(scheduler.getNowMicros(), estimateBytes(next.getKey()));
            admitted.put(next.getKey(), admission);
            byteCount += admission.byteCount();
            next.getValue().scheduleFlush();
        }
    }
}

package io.rondo.cql.priority;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** A node's threads for expensive work. They end when idle. Thread-safe. */
public final class LowPriorityService {
    private static final int MAX_DATA_BACKOFF = 6;
    /** Drivers must be able to connect at peak load. */
    private static final int MAX_METADATA_BACKOFF = 2;

    /** See {@link LowPriorityThread#createPool}. */
    private interface PoolFactory {
        Executor createPool(String namePrefix, int threadCount, CpuThrottle throttle, boolean hasBoundedPause);
    }

    private final CpuThrottle dataThrottle;
    private final CpuThrottle metadataThrottle;
    private final LowPriorityScheduler dataScheduler;
    private final LowPriorityScheduler metadataScheduler;
    private final LowPriorityScheduler computationScheduler;
    private final LowPriorityScheduler scanScheduler;
    private final Executor readerThreads;
    private final Executor hashThread;

    /** @param stallClock the total nanoseconds of the long iterations of all event loops */
    public LowPriorityService(int loopCount, LongSupplier nanoClock, LongSupplier stallClock) {
        this(loopCount, nanoClock, stallClock, LowPriorityThread::createPool);
    }

    private LowPriorityService(int loopCount, LongSupplier nanoClock, LongSupplier stallClock, PoolFactory pools) {
        dataThrottle = new CpuThrottle(loopCount, nanoClock, stallClock, MAX_DATA_BACKOFF);

        metadataThrottle = new CpuThrottle(loopCount, nanoClock, stallClock, MAX_METADATA_BACKOFF);
        dataScheduler = new LowPriorityScheduler(
                pools.createPool("expensive-data-", loopCount, dataThrottle, false), dataThrottle, nanoClock);
        metadataScheduler = new LowPriorityScheduler(
                pools.createPool("expensive-metadata-", loopCount, metadataThrottle, false),
                metadataThrottle,
                nanoClock);
        computationScheduler = new LowPriorityScheduler(
                pools.createPool("expensive-computation-", loopCount, dataThrottle, false), dataThrottle, nanoClock);
        scanScheduler = new LowPriorityScheduler(
                pools.createPool("expensive-scan-", loopCount, dataThrottle, false), dataThrottle, nanoClock);
        readerThreads = pools.createPool("expensive-read-", loopCount, dataThrottle, true);
        hashThread = pools.createPool("login-", 1, metadataThrottle, true);
    }

    /** A service without threads of its own. It orders and refuses jobs as usual, but never pauses {@code executor}. */
    public static LowPriorityService createOnExecutor(Executor executor, LongSupplier nanoClock) {
        return new LowPriorityService(1, nanoClock, () -> 0, (_, _, _, _) -> executor);
    }

    /** For reads and writes of rows. */
    public LowPriorityScheduler getDataScheduler() {
        return dataScheduler;
    }

    /** For handshakes, preparations, schema changes and system tables. */
    public LowPriorityScheduler getMetadataScheduler() {
        return metadataScheduler;
    }

    /** For statements whose expressions can occupy a thread for a minute. */
    public LowPriorityScheduler getComputationScheduler() {
        return computationScheduler;
    }

    /** For the node's own scans. The test of one stored value against a constraint can occupy a thread for minutes. */
    public LowPriorityScheduler getScanScheduler() {
        return scanScheduler;
    }

    /** Counts a request that has ended without a job. */
    public void countCheapRequest() {
        dataThrottle.countCheapRequest();
        metadataThrottle.countCheapRequest();
    }

    /** Runs a large read of the row store, for a job of this node or of another. The caller bounds the number of such reads. */
    public void executeRead(Runnable read) {
        executeInSlices(readerThreads, read);
    }

    /** Runs one password hash at a time. The caller bounds their number. */
    public void executeHash(Runnable hash) {
        executeInSlices(hashThread, hash);
    }

    private static void executeInSlices(Executor threads, Runnable task) {
        threads.execute(() -> {
            LowPriorityThread.startTask();
            task.run();
            LowPriorityThread.finishTask();
        });
    }
}

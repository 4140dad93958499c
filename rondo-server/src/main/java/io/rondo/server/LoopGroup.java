package io.rondo.server;

import io.rondo.cql.priority.LowPriorityService;
import io.rondo.cql.priority.LowPriorityThread;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.loop.LoopPool;
import io.rondo.storage.Storage;
import io.rondo.storage.StorageHost;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The threads of a node: the engines' loops, those of expensive requests, and a control loop for membership, which may block on the disk. The number of engines is
 * fixed with the data directory, so on a much smaller machine several of them share a loop.
 */
final class LoopGroup implements StorageHost {
    /** The small nodes of {@code verify} declare one processor, and must still run their two engines concurrently. */
    private static final int MIN_PROCESSOR_COUNT = 2;

    private final Consumer<Throwable> failureHandler;
    private final EventLoop controlLoop;
    private final LowPriorityService lowPriority;
    private final List<EventLoop> engineLoops;
    private final List<EventLoop> loopsByEngine;

    LoopGroup(int engineCount, Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;

        controlLoop = new EventLoop("control", failureHandler);
        LoopPool pool = new LoopPool();
        engineLoops = IntStream.range(
                        0, countThreads(engineCount, Runtime.getRuntime().availableProcessors()))
                .mapToObj(index -> new EventLoop("loop-" + index, pool, failureHandler))
                .toList();
        lowPriority = new LowPriorityService(
                engineLoops.size(),
                System::nanoTime,
                () -> engineLoops.stream().mapToLong(EventLoop::getStallNanos).sum());
        loopsByEngine = IntStream.range(0, engineCount)
                .mapToObj(index -> engineLoops.get(index % engineLoops.size()))
                .toList();
    }

    /** Never fewer than the processors, since the kernel balances an uneven number of engines better than a fixed assignment. */
    static int countThreads(int engineCount, int processorCount) {
        int enginesPerThread = Math.max(1, engineCount / Math.max(MIN_PROCESSOR_COUNT, processorCount));
        return Math.ceilDiv(engineCount, enginesPerThread);
    }

    EventLoop getControlLoop() {
        return controlLoop;
    }

    LowPriorityService getLowPriorityService() {
        return lowPriority;
    }

    List<EventLoop> getEngineLoops() {
        return engineLoops;
    }

    /** One element for each engine, so a loop can occur several times. */
    List<EventLoop> getLoopsByEngine() {
        return loopsByEngine;
    }

    void start(Storage storage) {
        for (EventLoop loop : engineLoops) {
            loop.start(IntStream.range(0, loopsByEngine.size())
                    .filter(index -> loopsByEngine.get(index) == loop)
                    .mapToObj(storage::getDirectReader)
                    .toList());
        }
        controlLoop.start();
    }

    void stop() throws InterruptedException {
        controlLoop.stop();
        for (EventLoop loop : engineLoops) {
            loop.stop();
        }
    }

    @Override
    public void executeOnLoop(int loopIndex, Runnable task) {
        loopsByEngine.get(loopIndex).execute(task);
    }

    @Override
    public void wakeLoop(int loopIndex) {
        loopsByEngine.get(loopIndex).wake();
    }

    @Override
    public long getLoopCpuNanos() {
        return engineLoops.stream().mapToLong(EventLoop::getCpuNanos).sum();
    }

    @Override
    public void executeLargeRead(Runnable read, Executor fallback) {
        lowPriority.executeRead(read);
    }

    @Override
    public void pauseIfDue() {
        LowPriorityThread.pauseIfDue();
    }

    @Override
    public void onFatalError(Throwable cause) {
        failureHandler.accept(cause);
    }
}

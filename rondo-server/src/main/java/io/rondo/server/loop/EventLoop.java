package io.rondo.server.loop;

import io.netty.channel.IoEventLoop;
import io.rondo.storage.table.DirectReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jctools.queues.MpscChunkedArrayQueue;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sockets and state machines that run on one {@link LoopThread} at a time. An iteration reads the sockets, runs the queued tasks, polls the
 * state machines, and only then wakes other loops and writes, so that batches grow with the load.
 *
 * <p>Netty logs and ignores an exception from its own tasks. One from a task given to {@link #execute} or {@link #offer}
 * is fatal instead, because the state machine may be inconsistent.
 */
public final class EventLoop implements Loop {
    private static final long ORIGIN_NANOS = System.nanoTime();
    private static final int QUEUE_CHUNK_LENGTH = 1024;
    private static final int MAX_QUEUED_INPUTS = 1 << 16;
    private static final int MAX_POLLS_PER_ITERATION = 4;

    private final LoopPool pool;
    private final int index;
    private final LoopThread thread;
    private final ChannelExecutor io;

    /** Held by the thread that runs this loop. */
    private final ReentrantLock lock = new ReentrantLock();

    private final Consumer<Throwable> failureHandler;
    private final Queue<Runnable> inputs = new MpscChunkedArrayQueue<>(QUEUE_CHUNK_LENGTH, MAX_QUEUED_INPUTS);
    private final Queue<Runnable> completions = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_LENGTH);
    private final Queue<Runnable> localTasks = new ArrayDeque<>();
    private final Queue<Runnable> peerFlushTasks = new ArrayDeque<>();
    private final Queue<Runnable> clientFlushTasks = new ArrayDeque<>();
    private final List<EventLoop> pendingWakeups = new ArrayList<>();
    private final List<LongSupplier> pollers = new ArrayList<>();
    private DiskRequests disk = new DiskRequests(List.of());
    private long deadlineMicros;
    private boolean hasFailed;

    /** Creates a loop that always runs on its own thread. */
    public EventLoop(String name, Consumer<Throwable> failureHandler) {
        this(name, new LoopPool(), failureHandler);
    }

    /** @param failureHandler stops the node; called on this loop */
    public EventLoop(String name, LoopPool pool, Consumer<Throwable> failureHandler) {
        this.pool = pool;
        this.failureHandler = failureHandler;
        index = pool.addLoop(this);
        thread = new LoopThread(name, this, pool, index);
        io = new ChannelExecutor(caller -> LoopThread.findCurrentLoop(caller) == this, thread::isIdle);
    }

    /** The time base of every deadline in this process. */
    public static long getMonotonicMicros() {
        return (System.nanoTime() - ORIGIN_NANOS) / 1000;
    }

    public static @Nullable EventLoop findCurrent() {
        return LoopThread.findCurrentLoop(Thread.currentThread());
    }

    public static EventLoop getCurrent() {
        EventLoop current = findCurrent();
        if (current == null) {
            throw new IllegalStateException(Thread.currentThread() + " is not an event loop");
        }
        return current;
    }

    public void start() {
        thread.start();
    }

    /** Starts a loop that reads its engines' rows, if it runs on epoll. */
    public void start(List<DirectReader> directReaders) {
        if (io.isCompatible(CompletionSignal.class)) {
            disk = new DiskRequests(directReaders);
        }
        start();
    }

    /** The total duration of the own thread's iterations that took several milliseconds. Thread-safe. */
    public long getStallNanos() {
        return thread.getStatistics().getTotals().stallNanos();
    }

    /** The CPU time of this loop's own thread, or 0 unless it is running. Thread-safe. */
    public long getCpuNanos() {
        return Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()));
    }

    public LoopPool getPool() {
        return pool;
    }

    /** Whether the thread of another loop runs this one. Thread-safe. */
    public boolean isGuest() {
        return index >= pool.getActiveThreadCount();
    }

    /** The Netty side of this loop, for channels and timers. */
    public IoEventLoop getIo() {
        return io;
    }

    /**
     * Adds a state machine. Call on this loop.
     *
     * @param poller runs in every iteration, and returns the monotonic time at which it must run again
     */
    public void addPoller(LongSupplier poller) {
        pollers.add(poller);
    }

    @Override
    public void execute(Runnable task) {
        enqueue(completions, task);
    }

    @Override
    public boolean offer(Runnable task) {
        return enqueue(inputs, task);
    }

    @Override
    public void runAtFlush(Runnable task) {
        peerFlushTasks.add(task);
    }

    @Override
    public void runAtClientFlush(Runnable task) {
        clientFlushTasks.add(task);
    }

    @Override
    public boolean isCurrent() {
        return findCurrent() == this;
    }

    /** Wakes the loops that have tasks from this one, and runs the tasks of {@link #runAtFlush}. Call on this loop. */
    public void flushPeers() {
        wakeOtherLoops();
        runUntilEmpty(peerFlushTasks);
    }

    /** Makes the loop run an iteration. Thread-safe. */
    public void wake() {
        execute(() -> {});
    }

    /** Runs {@code task} on this loop. Thread-safe. */
    public <T> CompletableFuture<T> supply(Supplier<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        execute(() -> result.complete(task.get()));
        return result;
    }

    /** Closes every channel of this loop and waits for its thread to end. */
    public void stop() throws InterruptedException {
        requestShutdown();
        thread.join();
    }

    private boolean enqueue(Queue<Runnable> queue, Runnable task) {
        EventLoop current = findCurrent();
        if (current == this) {
            return localTasks.add(task);
        }
        if (!queue.offer(task)) {
            return false;
        }
        if (current == null) {
            wakeHost();
        } else if (!current.pendingWakeups.contains(this)) {
            current.pendingWakeups.add(this);
        }
        return true;
    }

    LoopThread getThread() {
        return thread;
    }

    /** Makes the own thread read the pool's thread count again, whether it is active or not. Thread-safe. */
    void wakeOwnThread() {
        io.execute(() -> {});
        LockSupport.unpark(thread);
    }

    void lock() {
        lock.lock();
    }

    /** Returns false if another thread runs this loop, or if nothing may run on it any more. */
    boolean tryLock() {
        if (!lock.tryLock()) {
            return false;
        }
        if (hasFailed) {
            lock.unlock();
            return false;
        }
        return true;
    }

    void unlock() {
        lock.unlock();
    }

    void registerDiskSignal() throws IOException {
        disk.registerSignal(io);
    }

    /** Reads the sockets, after a wait of up to {@code maxWaitNanos}, and returns whether any was ready. */
    boolean handleEvents(long maxWaitNanos) {
        return io.handleEvents(maxWaitNanos) > 0;
    }

    /** Runs Netty's tasks and timers, and returns whether there were any. */
    boolean runChannelTasks() {
        return io.runTasks();
    }

    void flushPeersAndDisk() {
        flushPeers();
        disk.submitRequests();
    }

    void flushClients() {
        runUntilEmpty(clientFlushTasks);
        wakeOtherLoops();
    }

    /** The monotonic time at which the pollers must run again. */
    long getDeadlineMicros() {
        return deadlineMicros;
    }

    void fail(Throwable cause) {
        hasFailed = true;
        failureHandler.accept(cause);
        requestShutdown();
    }

    void terminate() {
        io.terminate();
    }

    boolean hasQueuedTasks() {
        return !(inputs.isEmpty() && completions.isEmpty() && localTasks.isEmpty());
    }

    /** Polling can queue local tasks, such as answers and messages to the own engine, which join this iteration. */
    void runTasksAndPoll() {
        runQueuedTasks(completions);
        runQueuedTasks(inputs);
        disk.reapReads();
        int pollCount = 0;
        do {
            runQueuedTasks(localTasks);
            deadlineMicros = Long.MAX_VALUE;
            for (int pollerIndex = 0; pollerIndex < pollers.size(); pollerIndex++) {
                deadlineMicros =
                        Math.min(deadlineMicros, pollers.get(pollerIndex).getAsLong());
            }
        } while (!localTasks.isEmpty() && ++pollCount < MAX_POLLS_PER_ITERATION);
    }

    /** Runs all that is queued now, so that an overloaded loop starves no queue and reads no further input meanwhile. */
    private static void runQueuedTasks(Queue<Runnable> queue) {
        for (int count = queue.size(); count > 0; count--) {
            Runnable task = queue.poll();
            if (task == null) {
                return;
            }
            task.run();
        }
    }

    private static void runUntilEmpty(Queue<Runnable> queue) {
        while (!queue.isEmpty()) {
            queue.remove().run();
        }
    }

    private void wakeOtherLoops() {
        while (!pendingWakeups.isEmpty()) {
            pendingWakeups.removeLast().wakeHost();
        }
    }

    private void wakeHost() {
        pool.getHost(index).io.wakeUp();
    }

    private void requestShutdown() {
        pool.stopSharing();
        var _ = io.shutdownGracefully();
    }
}

package io.rondo.server.loop;

import io.netty.channel.IoEventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.rondo.storage.linux.SystemCall;
import io.rondo.storage.table.DirectReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jctools.queues.MpscChunkedArrayQueue;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * One thread that runs sockets and state machines. An iteration reads the sockets, runs the queued tasks, polls the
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
    private static final long MAX_WAIT_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final long NO_WAIT = -1;
    private static final int PR_SET_TIMERSLACK = 29;

    /** By default, Linux ends every timed wait up to 50 µs late. */
    private static final long TIMER_SLACK_NANOS = 1000;

    private final Thread thread;
    private final Pacer pacer = new Pacer(System.nanoTime());
    private final ManualIoEventLoop io;
    private final Consumer<Throwable> failureHandler;
    private final Queue<Runnable> inputs = new MpscChunkedArrayQueue<>(QUEUE_CHUNK_LENGTH, MAX_QUEUED_INPUTS);
    private final Queue<Runnable> completions = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_LENGTH);
    private final Queue<Runnable> localTasks = new ArrayDeque<>();
    private final Queue<Runnable> peerFlushTasks = new ArrayDeque<>();
    private final Queue<Runnable> clientFlushTasks = new ArrayDeque<>();
    private final List<EventLoop> pendingWakeups = new ArrayList<>();
    private final List<LongSupplier> pollers = new ArrayList<>();
    private DiskRequests disk = new DiskRequests(List.of());

    /** @param failureHandler stops the node; called on this loop */
    public EventLoop(String name, Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        thread = new LoopThread(name);
        io = new ManualIoEventLoop(thread, Sockets.createIoHandlerFactory()) {
            @Override
            protected boolean canBlock() {
                return !hasQueuedTasks();
            }
        };
    }

    /** The time base of every deadline in this process. */
    public static long getMonotonicMicros() {
        return (System.nanoTime() - ORIGIN_NANOS) / 1000;
    }

    public static @Nullable EventLoop findCurrent() {
        return Thread.currentThread() instanceof LoopThread loopThread ? loopThread.getLoop() : null;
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

    /** The total duration of the iterations that took several milliseconds. Thread-safe. */
    public long getStallNanos() {
        return pacer.getStallNanos();
    }

    /** The CPU time of this loop, or 0 unless it is running. Thread-safe. */
    public long getCpuNanos() {
        return Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()));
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
        return io.inEventLoop();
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
        var _ = io.shutdownGracefully(0, 1, TimeUnit.SECONDS);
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
            io.wakeup();
        } else if (!current.pendingWakeups.contains(this)) {
            current.pendingWakeups.add(this);
        }
        return true;
    }

    private void runIterations() throws IOException {
        SystemCall.PRCTL.call(PR_SET_TIMERSLACK, TIMER_SLACK_NANOS);
        disk.registerSignal(io);

        long waitNanos = NO_WAIT;
        while (!io.isShuttingDown()) {
            io.run(waitNanos);
            long startNanos = System.nanoTime();
            int taskCount = completions.size() + inputs.size() + localTasks.size();
            long deadlineMicros = runTasksAndPoll();
            // What has arrived meanwhile shares this iteration's writes, and need not wait for the next one's reads.
            if (hasQueuedTasks()) {
                deadlineMicros = runTasksAndPoll();
            }
            flushPeers();
            disk.submitRequests();
            runUntilEmpty(clientFlushTasks);
            wakeOtherLoops();
            LockSupport.parkNanos(pacer.finishIteration(startNanos, System.nanoTime(), taskCount));
            long waitMicros = Math.min(deadlineMicros - getMonotonicMicros(), MAX_WAIT_MICROS);
            waitNanos = waitMicros > 0 ? waitMicros * 1000 : NO_WAIT;
        }
    }

    private boolean hasQueuedTasks() {
        return !(inputs.isEmpty() && completions.isEmpty() && localTasks.isEmpty());
    }

    /** Returns the monotonic time of the next poll. Polling can queue local tasks, such as answers and messages to the own engine, which join this iteration. */
    private long runTasksAndPoll() {
        runQueuedTasks(completions);
        runQueuedTasks(inputs);
        disk.reapReads();
        long deadlineMicros;
        int pollCount = 0;
        do {
            runQueuedTasks(localTasks);
            deadlineMicros = Long.MAX_VALUE;
            for (int index = 0; index < pollers.size(); index++) {
                deadlineMicros = Math.min(deadlineMicros, pollers.get(index).getAsLong());
            }
        } while (!localTasks.isEmpty() && ++pollCount < MAX_POLLS_PER_ITERATION);
        return deadlineMicros;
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
            pendingWakeups.removeLast().io.wakeup();
        }
    }

    private final class LoopThread extends FastThreadLocalThread {
        LoopThread(String name) {
            super(name);
            setDaemon(true);
        }

        EventLoop getLoop() {
            return EventLoop.this;
        }

        @Override
        public void run() {
            try {
                runIterations();
            } catch (Throwable cause) {
                failureHandler.accept(cause);
                var _ = io.shutdownGracefully(0, 1, TimeUnit.SECONDS);
            }
            while (!io.isTerminated()) {
                io.runNow();
            }
        }
    }
}

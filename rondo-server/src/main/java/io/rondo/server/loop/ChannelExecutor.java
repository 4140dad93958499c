package io.rondo.server.loop;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The channels and timers of one {@link EventLoop}. Unlike Netty's own executors, it is not bound to a thread: whichever thread
 * runs the loop calls {@link #handleEvents} and {@link #runTasks}.
 */
final class ChannelExecutor extends AbstractScheduledEventExecutor implements IoEventLoop {
    private static final int QUEUE_CHUNK_LENGTH = 256;

    private final Predicate<Thread> isRunningLoop;
    private final BooleanSupplier isThreadIdle;
    private final IoHandler handler;
    private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(QUEUE_CHUNK_LENGTH);
    private final Promise<?> termination = GlobalEventExecutor.INSTANCE.newPromise();
    private final WaitContext waitContext = new WaitContext();
    private volatile boolean isShuttingDown;

    /**
     * @param isRunningLoop whether a thread is now running the loop
     * @param isThreadIdle whether that thread may wait for events; evaluated once {@link #wakeUp} would end the wait
     */
    ChannelExecutor(Predicate<Thread> isRunningLoop, BooleanSupplier isThreadIdle) {
        this.isRunningLoop = isRunningLoop;
        this.isThreadIdle = isThreadIdle;
        handler = Sockets.createIoHandlerFactory().newHandler(this);
    }

    /** Waits up to {@code maxWaitNanos} for a channel, a task or a timer, and returns the number of channels that it has served. */
    int handleEvents(long maxWaitNanos) {
        waitContext.maxWaitNanos = maxWaitNanos;
        return handler.run(waitContext);
    }

    /** Runs the due timers and all tasks, and returns whether there were any. Their exceptions are logged. */
    boolean runTasks() {
        fetchFromScheduledTaskQueue(tasks);
        boolean hasTasks = !tasks.isEmpty();
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            safeExecute(task);
        }
        return hasTasks;
    }

    /** Ends the wait of {@link #handleEvents}, and costs no system call otherwise. Thread-safe. */
    void wakeUp() {
        if (!isShuttingDown) {
            handler.wakeup();
        }
    }

    /** Closes all channels, and cancels all timers. */
    void terminate() {
        runTasks();
        handler.prepareToDestroy();
        cancelScheduledTasks();
        runTasks();
        handler.destroy();
        runTasks();
        termination.setSuccess(null);
    }

    @Override
    public void execute(Runnable task) {
        if (isTerminated()) {
            throw new RejectedExecutionException("the event loop has terminated");
        }
        tasks.add(task);
        if (!inEventLoop()) {
            wakeUp();
        }
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return isRunningLoop.test(thread);
    }

    @Override
    public Future<IoRegistration> register(IoHandle handle) {
        Promise<IoRegistration> promise = newPromise();
        Runnable registration = () -> {
            try {
                promise.setSuccess(handler.register(handle));
            } catch (Exception e) {
                promise.setFailure(e);
            }
        };
        if (inEventLoop()) {
            registration.run();
        } else {
            execute(registration);
        }
        return promise;
    }

    @Deprecated
    @Override
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Deprecated
    @Override
    public ChannelFuture register(ChannelPromise promise) {
        return register(promise.channel(), promise);
    }

    @Deprecated
    @Override
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        channel.unsafe().register(this, promise);
        return promise;
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return handler.isCompatible(handleType);
    }

    @Override
    public boolean isIoType(Class<? extends IoHandler> handlerType) {
        return handler.getClass() == handlerType;
    }

    @Override
    public IoEventLoop next() {
        return this;
    }

    @Override
    public @Nullable IoEventLoopGroup parent() {
        return null;
    }

    /** Ignores both periods: the loop's own thread calls {@link #terminate} after the current iteration. */
    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        if (!isShuttingDown) {
            isShuttingDown = true;
            handler.wakeup();
        }
        return termination;
    }

    @Deprecated
    @Override
    public void shutdown() {
        var _ = shutdownGracefully();
    }

    @Override
    public boolean isShuttingDown() {
        return isShuttingDown;
    }

    @Override
    public boolean isShutdown() {
        return isTerminated();
    }

    @Override
    public boolean isTerminated() {
        return termination.isDone();
    }

    @Override
    public Future<?> terminationFuture() {
        return termination;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return termination.await(timeout, unit);
    }

    private final class WaitContext implements IoHandlerContext {
        long maxWaitNanos;

        @Override
        public boolean canBlock() {
            return maxWaitNanos > 0
                    && tasks.isEmpty()
                    && !isShuttingDown
                    && !hasScheduledTasks()
                    && isThreadIdle.getAsBoolean();
        }

        @Override
        public long delayNanos(long nowNanos) {
            return Math.min(maxWaitNanos, ChannelExecutor.this.delayNanos(nowNanos, maxWaitNanos));
        }

        @Override
        public long deadlineNanos() {
            long limitNanos = getCurrentTimeNanos() + maxWaitNanos;
            long timerNanos = nextScheduledTaskDeadlineNanos();
            return timerNanos == -1 ? limitNanos : Math.min(timerNanos, limitNanos);
        }
    }
}

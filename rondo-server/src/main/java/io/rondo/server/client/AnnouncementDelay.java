package io.rondo.server.client;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Holds back one connection's events about a join until a random fraction of the window has passed, and the same fraction
 * of the moves has finished. A joiner's first clients thus arrive while it holds few ranges, and their number grows with
 * its ranges. See journal/slow-start.md.
 */
public final class AnnouncementDelay {
    /** The join progress at which every event is due, whatever the window. */
    public static final double NO_DELAY_PROGRESS = Double.POSITIVE_INFINITY;

    private static final long POLL_INTERVAL_MILLIS = 250;

    /** A join without progress for this long may never end, and the events can concern other nodes. */
    private static final long STALL_TIMEOUT_MILLIS = 120_000;

    private final Channel channel;
    private final DoubleSupplier joinProgress;
    private final double fraction = ThreadLocalRandom.current().nextDouble();
    private final long minDelayNanos;

    /** @param joinProgress from 0 to 1, and 1 while no node is joining */
    AnnouncementDelay(Channel channel, Duration window, DoubleSupplier joinProgress) {
        this.channel = channel;
        this.joinProgress = joinProgress;
        this.minDelayNanos = (long) (fraction * window.toNanos());
    }

    /** Runs {@code delivery} on the channel's event loop, unless the channel closes first. */
    void schedule(Runnable delivery) {
        long dueNanos = System.nanoTime() + minDelayNanos;
        channel.eventLoop().execute(() -> deliverIfDue(delivery, dueNanos, 0, 0));
    }

    private void deliverIfDue(Runnable delivery, long dueNanos, double lastProgress, long lastStallMillis) {
        double progress = joinProgress.getAsDouble();
        long stallMillis = progress == lastProgress ? lastStallMillis + POLL_INTERVAL_MILLIS : 0;
        boolean isDueByProgress = progress > fraction || stallMillis >= STALL_TIMEOUT_MILLIS;
        if (progress >= NO_DELAY_PROGRESS || (isDueByProgress && System.nanoTime() - dueNanos >= 0)) {
            delivery.run();
        } else if (channel.isActive()) {
            var _ = channel.eventLoop()
                    .schedule(
                            () -> deliverIfDue(delivery, dueNanos, progress, stallMillis),
                            POLL_INTERVAL_MILLIS,
                            TimeUnit.MILLISECONDS);
        }
    }
}

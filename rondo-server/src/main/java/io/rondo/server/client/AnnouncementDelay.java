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
final class AnnouncementDelay {
    private static final long POLL_INTERVAL_MILLIS = 250;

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
        var _ = channel.eventLoop().schedule(() -> deliverIfDue(delivery), minDelayNanos, TimeUnit.NANOSECONDS);
    }

    private void deliverIfDue(Runnable delivery) {
        if (joinProgress.getAsDouble() > fraction) {
            delivery.run();
        } else if (channel.isActive()) {
            var _ = channel.eventLoop()
                    .schedule(() -> deliverIfDue(delivery), POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}

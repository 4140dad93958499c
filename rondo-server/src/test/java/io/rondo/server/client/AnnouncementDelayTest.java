package io.rondo.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class AnnouncementDelayTest {
    private double joinProgress;

    @Test
    void decommissionReleasesEventsBeforeTheirWindowEnds() {
        EmbeddedChannel channel = new EmbeddedChannel();
        AtomicBoolean isDelivered = new AtomicBoolean();
        new AnnouncementDelay(channel, Duration.ofDays(1000), () -> joinProgress).schedule(() -> isDelivered.set(true));
        channel.runPendingTasks();
        assertThat(isDelivered).isFalse();

        joinProgress = AnnouncementDelay.NO_DELAY_PROGRESS;
        channel.advanceTimeBy(1, TimeUnit.SECONDS);
        channel.runPendingTasks();

        assertThat(isDelivered).isTrue();
    }

    @Test
    void stalledJoinReleasesEvents() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        AtomicBoolean isDelivered = new AtomicBoolean();
        new AnnouncementDelay(channel, Duration.ZERO, () -> joinProgress).schedule(() -> isDelivered.set(true));

        int elapsedMillis = 0;
        for (; elapsedMillis < 600_000 && !isDelivered.get(); elapsedMillis += 250) {
            channel.advanceTimeBy(250, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }

        assertThat(elapsedMillis).isBetween(119_000, 121_000);
    }
}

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
}

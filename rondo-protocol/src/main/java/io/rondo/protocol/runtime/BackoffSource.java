package io.rondo.protocol.runtime;

import io.rondo.protocol.Settings;
import io.rondo.protocol.message.Backoff;

/**
 * Stops the coordinators that are no replicas while this replica refuses its own clients. Drivers send a refused request
 * to one node after another, and it would return from each of them at several times its cost. See journal/overload.md.
 */
public final class BackoffSource {
    /** The pings of all stopped coordinators arrive this far apart, and so they also resume one at a time. */
    private static final long PING_SPACING_MICROS = 1000;

    /** A held request shows congestion for the request timeout divided by this. */
    private static final int CONGESTION_DIVISOR = 10;

    private final Settings settings;
    private final Scheduler scheduler;
    private final Outbox outbox;
    private long refusingUntilMicros = Long.MIN_VALUE;
    private long congestedUntilMicros = Long.MIN_VALUE;
    private long lastScheduledPingMicros = Long.MIN_VALUE;

    public BackoffSource(Settings settings, Scheduler scheduler, Outbox outbox) {
        this.settings = settings;
        this.scheduler = scheduler;
        this.outbox = outbox;
    }

    /** Notes a refusal on a range of this replica. Its retries can wait at other nodes for a request timeout. */
    void recordRefusal() {
        refusingUntilMicros = scheduler.getNowMicros() + settings.requestTimeoutMicros();
    }

    /** Notes that a request waits for the other replicas, which therefore have enough work. */
    void recordCongestion() {
        congestedUntilMicros = scheduler.getNowMicros() + settings.requestTimeoutMicros() / CONGESTION_DIVISOR;
    }

    public void sendIfOverloaded(Address receiver) {
        long nowMicros = scheduler.getNowMicros();
        if (nowMicros < Math.min(refusingUntilMicros, congestedUntilMicros)) {
            lastScheduledPingMicros = Math.min(
                    Math.max(lastScheduledPingMicros + PING_SPACING_MICROS, nowMicros + settings.minRetryMicros()),
                    scheduler.getNowMicros() + settings.requestTimeoutMicros());
            outbox.send(receiver, new Backoff(lastScheduledPingMicros - nowMicros));
        }
    }
}

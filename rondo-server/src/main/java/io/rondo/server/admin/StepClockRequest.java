package io.rondo.server.admin;

import java.time.Instant;
import java.util.OptionalLong;

/**
 * The body of {@code POST /admin/step-clock}.
 *
 * @param targetSeconds since the Unix epoch, or {@link #CALENDAR_TIME}
 */
public record StepClockRequest(long targetSeconds, boolean isExpiryAccepted) {
    public static final long CALENDAR_TIME = Long.MIN_VALUE;

    private static final Instant MAX_TARGET = Instant.parse("2200-01-01T00:00:00Z");

    /** @throws IllegalArgumentException if the target is out of range */
    OptionalLong toTargetMicros() {
        if (targetSeconds == CALENDAR_TIME) {
            return OptionalLong.empty();
        } else if (targetSeconds < 0 || targetSeconds > MAX_TARGET.getEpochSecond()) {
            throw new IllegalArgumentException(
                    "the target time must lie between " + Instant.EPOCH + " and " + MAX_TARGET);
        }
        return OptionalLong.of(targetSeconds * 1_000_000);
    }
}

package io.rondo.membership.clock;

import java.time.Duration;
import java.time.Instant;

/** Times as operators read them. */
public final class TimeFormat {
    private TimeFormat() {}

    /** The magnitude of {@code micros} in its two largest units, such as "3 d 4 h". */
    public static String formatDuration(long micros) {
        Duration duration = Duration.ofMillis(Math.abs(micros) / 1000);
        if (duration.toDays() > 0) {
            return duration.toDays() + " d " + duration.toHoursPart() + " h";
        } else if (duration.toHours() > 0) {
            return duration.toHours() + " h " + duration.toMinutesPart() + " min";
        } else if (duration.toMinutes() > 0) {
            return duration.toMinutes() + " min " + duration.toSecondsPart() + " s";
        }
        return duration.toMillis() + " ms";
    }

    public static String formatInstant(long unixMicros) {
        return Instant.ofEpochSecond(unixMicros / 1_000_000).toString();
    }

    /** Completes the phrase "cluster time is". */
    public static String formatLag(long lagMicros) {
        return formatDuration(lagMicros) + (lagMicros >= 0 ? " behind" : " ahead of") + " the wall clocks";
    }
}

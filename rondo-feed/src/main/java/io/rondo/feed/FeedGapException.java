package io.rondo.feed;

import io.rondo.archive.catalog.CalendarMap;
import io.rondo.archive.catalog.LogView;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The log lacks changes that follow the cursor. After an outage of the store or of a range, a node's upload may still close the gap. */
public final class FeedGapException extends IOException {
    private static final long serialVersionUID = 1L;
    private static final int MAX_NAMED_OBJECTS = 10;

    private final @Nullable Instant resumptionTime;

    private FeedGapException(String message, @Nullable Instant resumptionTime) {
        super(message);
        this.resumptionTime = resumptionTime;
    }

    static FeedGapException create(LogView.Gap gap, long startMicros, CalendarMap calendar, List<String> problems) {
        Instant resumptionTime = gap.resumptionMicros() == null ? null : calendar.toInstant(gap.resumptionMicros());
        return new FeedGapException(
                "the log of range %d lacks the changes from %s %s%s"
                        .formatted(
                                gap.range(),
                                calendar.toInstant(startMicros),
                                resumptionTime == null ? "on" : "to " + resumptionTime,
                                problems.stream()
                                        .limit(MAX_NAMED_OBJECTS)
                                        .map(problem -> "; " + problem)
                                        .collect(Collectors.joining())),
                resumptionTime);
    }

    /** The argument with which {@link ChangeFeed#openAt} skips the gap. It is empty while the archive has nothing after the gap. */
    public Optional<Instant> getResumptionTime() {
        return Optional.ofNullable(resumptionTime);
    }
}

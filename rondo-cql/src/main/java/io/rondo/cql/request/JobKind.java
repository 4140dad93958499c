package io.rondo.cql.request;

import java.time.Duration;

/** The kinds of expensive requests, with the time for which each may wait for its start. */
enum JobKind {
    READ(5),
    /** As in the engine: a later start could apply a write after the Java driver has abandoned it. */
    WRITE(1),
    /** A statement whose text is too long to parse on an event loop. */
    LONG_TEXT(10),
    /** A read whose expressions or filters cost far more than its rows. */
    COMPUTED_READ(5),
    /** The same for a write, whose start is limited as for {@link #WRITE}. */
    COMPUTED_WRITE(1),
    /** A preparation, a schema change or a read of a system table.  */
    METADATA(30);

    private final Duration startTimeout;

    JobKind(int startTimeoutSeconds) {
        startTimeout = Duration.ofSeconds(startTimeoutSeconds);
    }

    Duration getStartTimeout() {
        return startTimeout;
    }
}

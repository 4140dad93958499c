package io.rondo.protocol.api;

import io.rondo.protocol.row.Span;
import java.util.List;

/**
 * A {@link Database} for requests that may already have waited elsewhere. {@code deadlineMicros} is a monotonic time. A call that is
 * still queued then is refused, and has no effect. A command that has been proposed is never dropped.
 */
public interface DeadlineDatabase extends Database {
    /** See {@link Database#submit}. */
    void submit(Command command, long deadlineMicros, Callback<byte[]> callback);

    /** See {@link Database#read}. */
    void read(List<Span> spans, long deadlineMicros, Callback<ReadResult> callback);
}

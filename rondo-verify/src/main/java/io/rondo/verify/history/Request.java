package io.rondo.verify.history;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One statement and every attempt to send it or to learn its status. A write without a request ID has one attempt.
 *
 * @param id unique and positive
 * @param action a label for reports
 * @param partitions the partition keys of the statement
 * @param expected the values on which the statement is conditional
 * @param written the values that it writes; empty for a read
 */
public record Request(
        long id,
        Model model,
        Phase phase,
        String action,
        @Nullable UUID requestId,
        List<Long> partitions,
        Map<String, Long> expected,
        Map<String, Long> written,
        List<Attempt> attempts) {
    /** The version of a row that does not exist. */
    public static final long ABSENT = 0;

    /** The key in {@code expected} of the time to live of an insert, in seconds. */
    public static final String TTL_KEY = "ttl";

    public enum Phase {
        /** Before the first fault. */
        SETUP,
        LOAD,
        /** After every fault has ended. */
        FINAL
    }

    public boolean isRead() {
        return written.isEmpty();
    }
}

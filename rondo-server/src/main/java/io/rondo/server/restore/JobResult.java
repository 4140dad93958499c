package io.rondo.server.restore;

import io.rondo.cql.horizon.Horizon;
import java.util.Map;

/**
 * The answer to a {@link JobRequest}.
 *
 * @param byteCountsByRange the size of the selected rows
 * @param horizon the union of the horizons of the job's ranges
 * @param unreadableKey the key of a missing or damaged object, which {@code message} describes, or empty
 */
public record JobResult(
        boolean isFinished,
        Map<Integer, Long> byteCountsByRange,
        Horizon horizon,
        String unreadableKey,
        String message) {
    static final JobResult RUNNING = new JobResult(false, Map.of(), Horizon.EMPTY, "", "");

    public long countBytes() {
        return byteCountsByRange.values().stream().mapToLong(Long::longValue).sum();
    }
}

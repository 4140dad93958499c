package io.rondo.server.restore;

import io.rondo.cql.horizon.Horizon;

/**
 * The answer to a {@link JobRequest}.
 *
 * @param byteCount the size of the selected rows
 * @param horizon the union of the horizons of the job's ranges
 * @param unreadableKey the key of a missing or damaged object, which {@code message} describes, or empty
 */
public record JobResult(boolean isFinished, long byteCount, Horizon horizon, String unreadableKey, String message) {
    static final JobResult RUNNING = new JobResult(false, 0, Horizon.EMPTY, "", "");
}

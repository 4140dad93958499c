package io.rondo.protocol.backup;

import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link BackupRequest}.
 *
 * @param writes rows or the writes of outcomes, encoded by {@link WriteBlocks}, or empty if there is none
 * @param boundMicros at least the cluster clock, and above the timestamp of every write in this chunk
 * @param portableCursor a cursor at which any replica of the range can continue the outcomes. Null before release 0.6.0.
 */
public record BackupChunk(
        Status status, byte[] writes, byte[] cursor, long boundMicros, byte @Nullable [] portableCursor) {
    static final BackupChunk UNAVAILABLE = new BackupChunk(Status.UNAVAILABLE, new byte[0], new byte[0], 0, null);

    public enum Status {
        MORE,
        LAST,
        /** These are the last outcomes below the watermark, which has not reached the point. More follow later. */
        PENDING,
        /** The replica is not current, or has lost the lease or the history. */
        UNAVAILABLE
    }
}

package io.rondo.protocol.backup;

/**
 * The answer to a {@link BackupRequest}.
 *
 * @param writes rows or the writes of outcomes, encoded by {@link WriteBlocks}
 * @param boundMicros at least the cluster clock, and above the timestamp of every write in this chunk
 */
public record BackupChunk(Status status, byte[] writes, byte[] cursor, long boundMicros) {
    public enum Status {
        MORE,
        LAST,
        /** The watermark is still below the backup's point. The request is to be repeated. */
        PENDING,
        /** The replica is not current, or has lost the lease or the history. The range must be copied again. */
        UNAVAILABLE
    }

    static BackupChunk createEmpty(Status status) {
        return new BackupChunk(status, new byte[0], new byte[0], 0);
    }
}

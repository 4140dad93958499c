package io.rondo.protocol.backup;

/**
 * Asks a replica for the next chunk of a range.
 *
 * @param pointMicros {@link #NO_POINT} to read rows, {@link #PIN_ONLY}, or else the exclusive upper bound of the outcomes to read
 * @param cursor empty for the first chunk, and then {@link BackupChunk#cursor}
 */
public record BackupRequest(long backupId, int range, long pointMicros, byte[] cursor) {
    public static final long NO_POINT = 0;

    /** Reads nothing. With an empty cursor it pins all of the history, and otherwise it moves that pin to the cursor. */
    public static final long PIN_ONLY = -1;

    /** Reads the outcomes so far, before the backup has chosen its point. */
    public static final long FUTURE_POINT = Long.MAX_VALUE;
}

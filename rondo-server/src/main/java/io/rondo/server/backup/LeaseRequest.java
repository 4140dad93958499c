package io.rondo.server.backup;

/** The body of a request that renews or releases a backup's lease. {@code pointMicros} is 0 until it is chosen. */
public record LeaseRequest(long backupId, long pointMicros) {}

package io.rondo.server.backup;

/** The body of a request that renews or releases a backup's lease. */
public record LeaseRequest(long backupId) {}

package io.rondo.cli.backup;

import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.Address;
import io.rondo.protocol.backup.BackupChunk;
import io.rondo.protocol.backup.BackupRequest;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Fetches the chunks of one backup from replicas. Thread-safe. */
final class ChunkSource {
    /** A failure of a replica, as opposed to one of the local disk, which no further attempt would repair. */
    static final class ReplicaException extends IOException {
        ReplicaException(int range, String reason) {
            super("range " + range + ": " + reason);
        }
    }

    private final AdminClient client;
    private final long backupId;
    /** Otherwise a paused node would cost a timeout for each of its ranges. */
    private final Set<Address> timedOutReplicas = ConcurrentHashMap.newKeySet();

    ChunkSource(AdminClient client, long backupId) {
        this.client = client;
        this.backupId = backupId;
    }

    void clearTimeouts() {
        timedOutReplicas.clear();
    }

    BackupChunk fetchChunk(Address replica, int range, long pointMicros, byte[] cursor) throws ReplicaException {
        if (timedOutReplicas.contains(replica)) {
            throw new ReplicaException(range, replica + " does not answer");
        }
        BackupRequest request = new BackupRequest(backupId, range, pointMicros, cursor);
        BackupChunk chunk;
        try {
            chunk = client.sendRequest(replica, "backup/chunk", request, BackupChunk.class);
        } catch (IOException e) {
            if (e.getCause() instanceof SocketTimeoutException) {
                timedOutReplicas.add(replica);
            }
            throw new ReplicaException(range, String.valueOf(e.getMessage()));
        }
        if (chunk.status() == BackupChunk.Status.UNAVAILABLE) {
            throw new ReplicaException(range, replica + " lags, has restarted, or no longer has the range's history");
        }
        return chunk;
    }
}

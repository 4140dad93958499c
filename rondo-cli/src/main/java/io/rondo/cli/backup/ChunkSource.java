package io.rondo.cli.backup;

import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.Address;
import io.rondo.protocol.backup.BackupChunk;
import io.rondo.protocol.backup.BackupRequest;
import io.rondo.server.admin.ClusterStatus.Member;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Fetches the chunks of one backup from replicas. Thread-safe. */
final class ChunkSource {
    /** A failure of a replica, as opposed to one of the local disk, which no further attempt would repair. */
    static class ReplicaException extends IOException {
        ReplicaException(int range, String reason) {
            super("range " + range + ": " + reason);
        }
    }

    /** The replica has answered, but cannot serve the range from the cursor. */
    static final class MissingHistoryException extends ReplicaException {
        MissingHistoryException(int range, Address replica) {
            super(
                    range,
                    replica + " lags, has restarted, or no longer has the range's history (limited by history_bytes)");
        }
    }

    private final AdminClient client;
    private final Duration barrierTimeout;
    private final long backupId;
    /** Otherwise a paused node would cost a timeout for each of its ranges. */
    private final Set<Address> timedOutReplicas = ConcurrentHashMap.newKeySet();

    /** Likewise a node that answers, but completes no barrier because it is cut off from its peers. */
    private final Set<Integer> stalledReplicaIds = ConcurrentHashMap.newKeySet();

    ChunkSource(AdminClient client, long backupId, Duration barrierTimeout) {
        this.barrierTimeout = barrierTimeout;
        this.client = client;
        this.backupId = backupId;
    }

    void clearTimeouts() {
        timedOutReplicas.clear();
        stalledReplicaIds.clear();
    }

    BackupChunk fetchChunk(Member replica, int range, long pointMicros, byte[] cursor) throws ReplicaException {
        BackupRequest request = new BackupRequest(backupId, range, pointMicros, cursor);
        Address address = getResponsiveAddress(replica, range);
        BackupChunk chunk;
        try {
            chunk = client.bindToNode(replica.id()).sendRequest(address, "backup/chunk", request, BackupChunk.class);
        } catch (IOException e) {
            throw recordFailure(address, range, e);
        }
        if (chunk.status() == BackupChunk.Status.UNAVAILABLE) {
            throw new MissingHistoryException(range, address);
        }
        return chunk;
    }

    /**
     * Nodes before release 0.6.0 serve the requests for any cluster. A lease is only in the memory of one process, so this check
     * covers every range that {@code replica} serves both before and after it.
     */
    void checkMembership(Member replica, int range) throws ReplicaException {
        Address address = getResponsiveAddress(replica, range);
        try {
            client.checkMembership(address);
        } catch (IOException e) {
            throw recordFailure(address, range, e);
        }
    }

    /** Throws if a copy that has waited for a barrier at {@code replica} since {@code startNanos} should wait no longer. */
    void checkBarrierWait(Member replica, int range, long startNanos) throws ReplicaException {
        if (System.nanoTime() - startNanos >= barrierTimeout.toNanos()) {
            stalledReplicaIds.add(replica.id());
        }
        if (stalledReplicaIds.contains(replica.id())) {
            throw new ReplicaException(
                    range,
                    "%s completed no barrier within %d s; check 'rondo admin status'"
                            .formatted(replica.getAdminAddress(), barrierTimeout.toSeconds()));
        }
    }

    private Address getResponsiveAddress(Member replica, int range) throws ReplicaException {
        Address address = replica.getAdminAddress();
        if (timedOutReplicas.contains(address)) {
            throw new ReplicaException(range, address + " does not answer");
        }
        return address;
    }

    private ReplicaException recordFailure(Address replica, int range, IOException failure) {
        if (failure.getCause() instanceof SocketTimeoutException) {
            timedOutReplicas.add(replica);
        }
        return new ReplicaException(range, String.valueOf(failure.getMessage()));
    }
}

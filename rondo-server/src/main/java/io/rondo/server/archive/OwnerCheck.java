package io.rondo.server.archive;

import static java.util.Objects.requireNonNull;

import io.rondo.archive.format.Archive;
import io.rondo.membership.Membership;
import java.io.IOException;
import java.util.Optional;

/** Keeps this node from writing an archive whose {@link ArchiveOwner} is another cluster with the same ID. Thread-safe. */
final class OwnerCheck {
    private final Membership membership;
    private final int nodeId;
    private final long startMicros;

    OwnerCheck(Membership membership, int nodeId) {
        this.membership = membership;
        this.nodeId = nodeId;
        this.startMicros = membership.getClock().getClusterMicros();
    }

    /**
     * Fails unless this cluster may write {@code archive}.
     *
     * @param recordsChanges whether to store the current addresses, so that the owner follows nodes which move one after another
     */
    void checkOwner(Archive archive, boolean recordsChanges) throws IOException {
        archive.checkPresence();
        Optional<ArchiveOwner> stored = ArchiveOwner.read(archive);
        ArchiveOwner cluster = describeCluster();
        if (!isOwner(stored, cluster)) {
            throw new IOException(
                    "the nodes that have written this archive had other addresses. If they have moved, repeat 'rondo admin archive start'."
                            + " If this cluster runs on copies of their disks, run 'rondo admin archive stop --force' on it");
        }
        if (recordsChanges
                && stored.stream()
                        .allMatch(owner -> owner.epoch() <= cluster.epoch()
                                && !owner.addressesByNodeId().equals(cluster.addressesByNodeId()))) {
            cluster.write(archive);
        }
    }

    /** Makes this cluster the owner at the operator's request, unless the previous one has written since this node started. */
    void takeOwnership(Archive archive) throws IOException {
        ArchiveOwner cluster = describeCluster();
        if (isOwner(ArchiveOwner.read(archive), cluster)) {
            return;
        }
        if (BaseRequests.read(archive).surveyMicros() > startMicros) {
            throw new IOException("another copy of this cluster, at other addresses, writes the archive at "
                    + archive.getStore().formatLocation("") + "; choose another location");
        }
        cluster.write(archive);
    }

    private boolean isOwner(Optional<ArchiveOwner> stored, ArchiveOwner cluster) {
        return stored.stream()
                .allMatch(owner -> owner.matches(
                        cluster, nodeId, id -> membership.getHealth(id).isUp()));
    }

    private ArchiveOwner describeCluster() {
        return ArchiveOwner.fromState(requireNonNull(membership.getState()), nodeId, membership.getAddress());
    }
}

package io.rondo.server.archive;

import io.rondo.archive.block.DamagedBlockException;
import io.rondo.archive.format.Archive;
import io.rondo.archive.store.MissingObjectException;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.server.format.Json;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * The object that tells the cluster which writes an archive from one that runs on copies of its disks. Those differ only in their addresses. No
 * restore reads it.
 *
 * @param epoch that of the cluster state with these addresses
 */
record ArchiveOwner(int epoch, Map<Integer, Address> addressesByNodeId) {
    private static final String KEY = "owner";

    static ArchiveOwner fromState(ClusterState state) {
        return new ArchiveOwner(
                state.getEpoch(), state.nodes().stream().collect(Collectors.toMap(Node::id, Node::getAddress)));
    }

    ArchiveOwner withAddress(int nodeId, Address address) {
        Map<Integer, Address> addresses = new HashMap<>(addressesByNodeId);
        addresses.replace(nodeId, address);
        return new ArchiveOwner(epoch, addresses);
    }

    /** Empty until the first node of release 0.8.0 or later has written the archive. */
    static Optional<ArchiveOwner> read(Archive archive) throws IOException {
        try {
            return Optional.of(Json.MAPPER.readValue(
                    archive.getCodec().decode(archive.getStore().get(KEY)), ArchiveOwner.class));
        } catch (MissingObjectException e) {
            return Optional.empty();
        } catch (DamagedBlockException e) {
            throw new IOException(
                    archive.getStore().formatLocation(KEY) + " is damaged; delete it, and the nodes write it again", e);
        }
    }

    void write(Archive archive) throws IOException {
        archive.checkPresence();
        archive.getStore().put(KEY, archive.getCodec().encode(Json.encodeLine(this)));
    }

    /** Whether the node {@code nodeId} of {@code cluster}, or most of its live peers that this owner lists, have kept their addresses. */
    boolean matches(ArchiveOwner cluster, int nodeId, IntPredicate isUp) {
        IntPredicate hasKeptAddress =
                id -> Objects.equals(addressesByNodeId.get(id), cluster.addressesByNodeId.get(id));
        int balance = addressesByNodeId.keySet().stream()
                .filter(id -> id != nodeId && cluster.addressesByNodeId.containsKey(id) && isUp.test(id))
                .mapToInt(id -> hasKeptAddress.test(id) ? 1 : -1)
                .sum();
        return (addressesByNodeId.containsKey(nodeId) && hasKeptAddress.test(nodeId)) || balance > 0;
    }
}

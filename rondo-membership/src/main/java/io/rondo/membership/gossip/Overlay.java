package io.rondo.membership.gossip;

import io.rondo.membership.state.FailureDomains;
import io.rondo.membership.state.Liveness;
import io.rondo.membership.state.Node;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the few peers that a node pings and floods. The choice is stable, so connections are reused, and
 * pseudo-random, so the graph's diameter is logarithmic in the number of nodes.
 */
final class Overlay {
    /** Three clocks of a zone outvote a wrong one. */
    private static final int NODES_PER_ZONE = 3;

    private static final int MAX_ZONES = 5;

    private Overlay() {}

    static List<Node> selectNeighbors(List<Node> nodes, Node self, Liveness liveness) {
        List<Node> peers = nodes.stream().filter(node -> node.id() != self.id()).toList();
        FailureDomains domains = FailureDomains.of(nodes);
        Map<String, Integer> zoneCounts = new HashMap<>(Map.of(domains.getDomain(self), 1));
        Set<Node> neighbors = new LinkedHashSet<>();
        // Nodes that are down fill the remaining slots, which is how a partitioned zone is found again.
        long[] ranks = IntStream.range(0, peers.size())
                .mapToLong(index -> rankPeer(self, peers.get(index), liveness) << Integer.SIZE | index)
                .sorted()
                .toArray();
        for (long rank : ranks) {
            Node peer = peers.get((int) rank);
            int count = zoneCounts.getOrDefault(domains.getDomain(peer), 0);
            if (count == 0 ? zoneCounts.size() < MAX_ZONES : count < NODES_PER_ZONE) {
                zoneCounts.put(domains.getDomain(peer), count + 1);
                neighbors.add(peer);
            }
        }
        // Random choices leave a few nodes unchosen. A cycle through the live nodes ensures that each is monitored.
        Stream.concat(peers.stream().filter(peer -> peer.id() > self.id()), peers.stream())
                .filter(peer -> liveness.isUp(peer.id()))
                .findFirst()
                .ifPresent(neighbors::add);
        return List.copyOf(neighbors);
    }

    /** A non-negative rank of 31 bits, lower for every live peer than for any other. */
    private static long rankPeer(Node self, Node peer, Liveness liveness) {
        long hash = HashCommon.murmurHash3((long) self.id() << Integer.SIZE | peer.id()) >>> 34;
        return liveness.isUp(peer.id()) ? hash : hash | 1L << 30;
    }
}

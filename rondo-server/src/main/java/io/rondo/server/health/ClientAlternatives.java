package io.rondo.server.health;

import io.rondo.membership.state.FailureDomains;
import io.rondo.membership.state.Node;
import io.rondo.protocol.api.Health;
import java.util.List;
import java.util.UUID;
import java.util.function.IntPredicate;

/** The nodes to which drivers can take the requests that this node refuses. A stock driver stays in its datacenter. */
enum ClientAlternatives {
    ALL_NODES,
    /** They share this node's links to the other replicas. */
    SAME_DATACENTER,
    NONE;

    static ClientAlternatives find(List<Node> nodes, UUID hostId, IntPredicate isUp) {
        Node self = nodes.stream()
                .filter(node -> node.hostId().equals(hostId))
                .findAny()
                .orElse(null);
        if (self == null || !FailureDomains.of(nodes).areDatacenters()) {
            return ALL_NODES;
        }
        String datacenter = self.descriptor().datacenter();
        return nodes.stream()
                        .anyMatch(node -> node.id() != self.id()
                                && node.descriptor().datacenter().equals(datacenter)
                                && isUp.test(node.id()))
                ? SAME_DATACENTER
                : NONE;
    }

    /** Ignores a slowness that a refusal would only turn into an error. */
    Health filterHealth(Health health) {
        return (health == Health.SLOW && this != ALL_NODES) || (health == Health.SLOW_DISK && this == NONE)
                ? Health.GOOD
                : health;
    }
}

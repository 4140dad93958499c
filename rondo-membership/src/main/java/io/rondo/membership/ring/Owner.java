package io.rondo.membership.ring;

import io.rondo.membership.state.FailureDomains;
import io.rondo.membership.state.Node;
import java.util.List;

/**
 * All that a plan uses of a node.
 *
 * @param zone its {@linkplain FailureDomains failure domain}
 */
public record Owner(int id, String zone, double weight) {
    /** The nodes that are to own ranges once all moves have finished. */
    public static List<Owner> listOwners(List<Node> nodes) {
        List<Node> owners =
                nodes.stream().filter(node -> node.state().isOwner()).toList();
        FailureDomains domains = FailureDomains.of(owners);
        return owners.stream()
                .map(node -> new Owner(
                        node.id(), domains.getDomain(node), node.descriptor().weight()))
                .toList();
    }
}

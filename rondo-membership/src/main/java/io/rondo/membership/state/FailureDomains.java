package io.rondo.membership.state;

import java.util.Collection;
import java.util.List;

/**
 * The groups of nodes that can fail together: the datacenters of a cluster that has several, and otherwise its zones. Placement, gossip and
 * the clocks use them alike, and call each one a zone.
 */
public record FailureDomains(boolean areDatacenters) {
    public static FailureDomains of(Collection<Node> nodes) {
        return new FailureDomains(listDatacenters(nodes).size() > 1);
    }

    public static int countDomains(Collection<Node> nodes) {
        return (int) nodes.stream().map(of(nodes)::getDomain).distinct().count();
    }

    /** Ordered by name. */
    public static List<String> listDatacenters(Collection<Node> nodes) {
        return nodes.stream()
                .map(node -> node.descriptor().datacenter())
                .distinct()
                .sorted()
                .toList();
    }

    public String getDomain(Node node) {
        return getDomain(node.descriptor());
    }

    public String getDomain(NodeDescriptor descriptor) {
        return areDatacenters ? descriptor.datacenter() : descriptor.zone();
    }

    /** Such as {@code zone 'z1'}. */
    public String formatDomain(String domain) {
        return (areDatacenters ? "datacenter '" : "zone '") + domain + "'";
    }
}

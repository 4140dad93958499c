package io.rondo.membership.state;

import io.rondo.protocol.ring.FeatureLevel;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the operator configures for a node. The zone and the datacenter are fixed for the life of its data directory.
 *
 * @param release rises with each release whose commands or formats the previous one does not know
 * @param clientHost the IP address for drivers, or null if it is that of {@code address}
 * @param weight its share of the ranges, relative to the other nodes of its failure domain
 */
public record NodeDescriptor(
        Address address,
        int clientPort,
        int adminPort,
        String zone,
        int release,
        @Nullable String clientHost,
        String datacenter,
        double weight) {
    public static final String DEFAULT_DATACENTER = "dc1";
    public static final double DEFAULT_WEIGHT = 1;

    /** Release 0.4.0, which neither sends nor stores that field. */
    public static final int LEGACY_RELEASE = 0;

    public static final int RELEASE_0_5 = 1;
    public static final int CURRENT_RELEASE = FeatureLevel.RELEASE_0_8;

    public NodeDescriptor(Address address, int clientPort, int adminPort, String zone) {
        this(address, clientPort, adminPort, zone, CURRENT_RELEASE);
    }

    public NodeDescriptor(Address address, int clientPort, int adminPort, String zone, int release) {
        this(address, clientPort, adminPort, zone, release, null, DEFAULT_DATACENTER, DEFAULT_WEIGHT);
    }

    public Address getClientAddress() {
        return new Address(clientHost == null ? address.host() : clientHost, clientPort);
    }

    /** This descriptor without the fields that a directory at {@code level} does not store. */
    public NodeDescriptor restrictTo(FeatureLevel level) {
        return level.supportsRelease07() ? this : new NodeDescriptor(address, clientPort, adminPort, zone, release);
    }

    /** Takes the address and the ports of {@code gossiped}. Gossip carries no other field that can change. */
    public NodeDescriptor withEndpoints(NodeDescriptor gossiped) {
        return new NodeDescriptor(
                gossiped.address,
                gossiped.clientPort,
                gossiped.adminPort,
                zone,
                release,
                clientHost,
                datacenter,
                weight);
    }

    public NodeDescriptor withAddress(Address newAddress) {
        return new NodeDescriptor(newAddress, clientPort, adminPort, zone, release, clientHost, datacenter, weight);
    }

    public NodeDescriptor withRelease(int newRelease) {
        return new NodeDescriptor(address, clientPort, adminPort, zone, newRelease, clientHost, datacenter, weight);
    }

    /** Describes the difference, if the zone or the datacenter is not that of {@code registered}. */
    public Optional<String> findLocationChange(NodeDescriptor registered) {
        String format = "%1$s is '%2$s', but this data directory joined in %1$s '%3$s'";
        if (!zone.equals(registered.zone)) {
            return Optional.of(format.formatted("zone", zone, registered.zone));
        }
        return datacenter.equals(registered.datacenter)
                ? Optional.empty()
                : Optional.of(format.formatted("datacenter", datacenter, registered.datacenter));
    }

    public String formatRelease() {
        return FeatureLevel.formatRelease(release);
    }
}

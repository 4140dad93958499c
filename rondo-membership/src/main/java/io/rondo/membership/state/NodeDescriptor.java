package io.rondo.membership.state;

import io.rondo.protocol.ring.FeatureLevel;
import org.jspecify.annotations.Nullable;

/**
 * What the operator configures for a node. The zone is fixed for the life of its data directory.
 *
 * @param release rises with each release whose commands or formats the previous one does not know
 * @param clientHost the IP address for drivers, or null if it is that of {@code address}
 * @param datacenter the datacenter that drivers see
 */
public record NodeDescriptor(
        Address address,
        int clientPort,
        int adminPort,
        String zone,
        int release,
        @Nullable String clientHost,
        String datacenter) {
    public static final String DEFAULT_DATACENTER = "dc1";

    /** Release 0.4.0, which neither sends nor stores that field. */
    public static final int LEGACY_RELEASE = 0;

    public static final int RELEASE_0_5 = 1;
    public static final int CURRENT_RELEASE = FeatureLevel.RELEASE_0_7;

    public NodeDescriptor(Address address, int clientPort, int adminPort, String zone) {
        this(address, clientPort, adminPort, zone, CURRENT_RELEASE);
    }

    public NodeDescriptor(Address address, int clientPort, int adminPort, String zone, int release) {
        this(address, clientPort, adminPort, zone, release, null, DEFAULT_DATACENTER);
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
                gossiped.address, gossiped.clientPort, gossiped.adminPort, zone, release, clientHost, datacenter);
    }

    public NodeDescriptor withAddress(Address newAddress) {
        return new NodeDescriptor(newAddress, clientPort, adminPort, zone, release, clientHost, datacenter);
    }

    public NodeDescriptor withRelease(int newRelease) {
        return new NodeDescriptor(address, clientPort, adminPort, zone, newRelease, clientHost, datacenter);
    }

    public String formatRelease() {
        return FeatureLevel.formatRelease(release);
    }
}

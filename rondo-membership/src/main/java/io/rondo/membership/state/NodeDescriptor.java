package io.rondo.membership.state;

import io.rondo.protocol.ring.FeatureLevel;

/**
 * What the operator configures for a node. The zone is fixed for the life of its data directory.
 *
 * @param release rises with each release whose commands or formats the previous one does not know
 */
public record NodeDescriptor(Address address, int clientPort, int adminPort, String zone, int release) {
    /** Release 0.4.0, which neither sends nor stores that field. */
    public static final int LEGACY_RELEASE = 0;

    public static final int RELEASE_0_5 = 1;
    public static final int CURRENT_RELEASE = FeatureLevel.RELEASE_0_7;

    public NodeDescriptor(Address address, int clientPort, int adminPort, String zone) {
        this(address, clientPort, adminPort, zone, CURRENT_RELEASE);
    }

    public NodeDescriptor withAddress(Address newAddress) {
        return new NodeDescriptor(newAddress, clientPort, adminPort, zone, release);
    }

    public NodeDescriptor withRelease(int newRelease) {
        return new NodeDescriptor(address, clientPort, adminPort, zone, newRelease);
    }

    public String formatRelease() {
        return FeatureLevel.formatRelease(release);
    }
}

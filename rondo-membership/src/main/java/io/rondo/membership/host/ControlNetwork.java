package io.rondo.membership.host;

import io.rondo.membership.state.Address;

/** Delivers bytes to {@code Membership.receive} at an address. It may lose, duplicate, delay and reorder them. */
@FunctionalInterface
public interface ControlNetwork {
    /**
     * Sends {@code message}, which nobody modifies, without blocking. Most messages have under 100 bytes; a whole
     * register may have megabytes. It must work before either node is a member: messages carry the cluster ID.
     */
    void send(Address address, byte[] message);
}

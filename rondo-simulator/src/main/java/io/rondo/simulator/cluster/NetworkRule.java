package io.rondo.simulator.cluster;

/** A fault of the network, which stays in force until it is removed. */
@FunctionalInterface
public interface NetworkRule {
    /** Passes {@code packet} on by running {@code delivery}: at once, later, repeatedly or never. */
    void apply(Packet packet, Runnable delivery);
}

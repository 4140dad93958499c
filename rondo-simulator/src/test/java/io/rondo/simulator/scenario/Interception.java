package io.rondo.simulator.scenario;

import io.rondo.simulator.cluster.NetworkRule;
import io.rondo.simulator.cluster.Packet;
import io.rondo.simulator.cluster.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A network rule of a scenario, which keeps the packets that it selects. */
final class Interception implements NetworkRule {
    private final SimulatedNetwork network;
    private final Predicate<Packet> selector;
    private final boolean isBlocking;
    private final List<Object> payloads = new ArrayList<>();
    private final List<Runnable> deliveries = new ArrayList<>();

    Interception(SimulatedNetwork network, Predicate<Packet> selector, boolean isBlocking) {
        this.network = network;
        this.selector = selector;
        this.isBlocking = isBlocking;
        network.addRule(this);
    }

    @Override
    public void apply(Packet packet, Runnable delivery) {
        boolean isSelected = selector.test(packet);
        if (isSelected) {
            payloads.add(packet.payload());
            deliveries.add(delivery);
        }
        if (!isSelected || !isBlocking) {
            delivery.run();
        }
    }

    List<Object> getPayloads() {
        return payloads;
    }

    boolean hasPackets() {
        return !payloads.isEmpty();
    }

    /** Removes the rule. The packets that it has blocked are lost. */
    void remove() {
        network.removeRule(this);
    }

    /** Removes the rule, and delivers the packets that it has selected. */
    void release() {
        remove();
        deliveries.forEach(Runnable::run);
    }
}

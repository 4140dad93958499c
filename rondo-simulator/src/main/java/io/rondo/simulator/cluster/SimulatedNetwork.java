package io.rondo.simulator.cluster;

import io.rondo.simulator.core.Environment;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Delivers packets in order on each link, except where a {@link NetworkRule} interferes. */
public final class SimulatedNetwork {
    private static final long LOOPBACK_LATENCY_MICROS = 10;

    private final Environment environment;
    private final Map<Integer, Long> lastArrivalMicrosByLink = new HashMap<>();
    private final Map<Object, Runnable> delayedDeliveries = new LinkedHashMap<>();
    private List<NetworkRule> rules = List.of();

    SimulatedNetwork(Environment environment) {
        this.environment = environment;
    }

    public void addRule(NetworkRule rule) {
        rules = Stream.concat(rules.stream(), Stream.of(rule)).toList();
    }

    public void removeRule(NetworkRule rule) {
        rules = rules.stream().filter(other -> !other.equals(rule)).toList();
    }

    public void removeAllRules() {
        rules = List.of();
    }

    /** Runs {@code delivery} each time that {@code packet} arrives. The rules at the time of arrival apply. */
    public void send(Packet packet, Runnable delivery) {
        long latencyMicros = packet.sender().equals(packet.receiver())
                ? LOOPBACK_LATENCY_MICROS
                : environment.parameters().latencyMicros();
        long arrivalMicros = lastArrivalMicrosByLink.merge(
                packet.sender().getNumber() << Short.SIZE | packet.receiver().getNumber(),
                environment.getNowMicros() + environment.random().nextAround(latencyMicros),
                Math::max);
        environment
                .queue()
                .schedule(arrivalMicros - environment.getNowMicros(), () -> applyRules(rules, 0, packet, delivery));
    }

    /** Ends a transmission whose time a {@link NetworkInterface} has determined. */
    void deliver(Packet packet, Runnable delivery) {
        applyRules(rules, 0, packet, delivery);
    }

    /** Runs {@code delivery} after {@code delayMicros}, or at {@link #deliverDelayedPackets} if that comes first. */
    public void delay(long delayMicros, Runnable delivery) {
        Object key = new Object();
        delayedDeliveries.put(key, delivery);
        environment.queue().schedule(delayMicros, () -> finishDelay(key));
    }

    /** A packet passes all rules that existed when it arrived, so its delays can add up to far beyond their removal. */
    public void deliverDelayedPackets() {
        while (!delayedDeliveries.isEmpty()) {
            finishDelay(delayedDeliveries.keySet().iterator().next());
        }
    }

    private void finishDelay(Object key) {
        Runnable delivery = delayedDeliveries.remove(key);
        if (delivery != null) {
            delivery.run();
        }
    }

    private static void applyRules(List<NetworkRule> rules, int index, Packet packet, Runnable delivery) {
        if (index == rules.size()) {
            delivery.run();
        } else {
            rules.get(index).apply(packet, () -> applyRules(rules, index + 1, packet, delivery));
        }
    }
}

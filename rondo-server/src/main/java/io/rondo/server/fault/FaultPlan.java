package io.rondo.server.fault;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.rondo.server.format.Json;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The contents of a fault file. Hosts are IP addresses.
 *
 * @param zones by host. Only the links to these hosts have faults.
 * @param rules by name. The faults of all rules that match a link add up.
 * @param clockOffsetsMicros by host
 * @param diskDelaysMicros by host
 */
public record FaultPlan(
        Map<String, String> zones,
        Map<String, FaultRule> rules,
        Map<String, Long> clockOffsetsMicros,
        Map<String, Long> diskDelaysMicros) {
    public static final FaultPlan NONE = new FaultPlan(Map.of(), Map.of(), Map.of(), Map.of());

    /** Reads {@code file}. A missing file means no fault. */
    public static FaultPlan read(Path file) throws IOException {
        if (!DurableFiles.exists(file)) {
            return NONE;
        }
        ObjectNode plan = Json.MAPPER.readValue(file.toFile(), ObjectNode.class);
        // A file of release 0.4.0 lacks this property.
        plan.putIfAbsent("disk_delays_micros", plan.objectNode());
        return Json.MAPPER.treeToValue(plan, FaultPlan.class);
    }

    public FaultPlan withZones(Map<String, String> newZones) {
        return new FaultPlan(newZones, rules, clockOffsetsMicros, diskDelaysMicros);
    }

    public FaultPlan withRule(String name, FaultRule rule) {
        Map<String, FaultRule> newRules = new TreeMap<>(rules);
        newRules.put(name, rule);
        return new FaultPlan(zones, newRules, clockOffsetsMicros, diskDelaysMicros);
    }

    public FaultPlan withClockOffset(List<String> hosts, long offsetMicros) {
        return new FaultPlan(zones, rules, copyWith(clockOffsetsMicros, hosts, offsetMicros), diskDelaysMicros);
    }

    public FaultPlan withDiskDelay(List<String> hosts, long delayMicros) {
        return new FaultPlan(zones, rules, clockOffsetsMicros, copyWith(diskDelaysMicros, hosts, delayMicros));
    }

    private static Map<String, Long> copyWith(Map<String, Long> microsByHost, List<String> hosts, long micros) {
        Map<String, Long> copy = new TreeMap<>(microsByHost);
        hosts.forEach(host -> copy.put(host, micros));
        return copy;
    }

    /** The faults on the links from {@code source}, by destination. */
    Map<String, LinkFault> computeLinkFaults(String source) {
        Map<String, LinkFault> faults = new HashMap<>();
        for (FaultRule rule : rules.values()) {
            for (String destination : zones.keySet()) {
                if (!destination.equals(source) && rule.matches(source, destination, zones)) {
                    faults.merge(destination, rule.fault(), LinkFault::add);
                }
            }
        }
        return faults;
    }
}

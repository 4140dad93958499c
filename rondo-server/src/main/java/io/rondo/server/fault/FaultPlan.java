package io.rondo.server.fault;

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
 */
public record FaultPlan(Map<String, String> zones, Map<String, FaultRule> rules, Map<String, Long> clockOffsetsMicros) {
    public static final FaultPlan NONE = new FaultPlan(Map.of(), Map.of(), Map.of());

    /** Reads {@code file}. A missing file means no fault. */
    public static FaultPlan read(Path file) throws IOException {
        return DurableFiles.exists(file) ? Json.MAPPER.readValue(file.toFile(), FaultPlan.class) : NONE;
    }

    public FaultPlan withZones(Map<String, String> newZones) {
        return new FaultPlan(newZones, rules, clockOffsetsMicros);
    }

    public FaultPlan withRule(String name, FaultRule rule) {
        Map<String, FaultRule> newRules = new TreeMap<>(rules);
        newRules.put(name, rule);
        return new FaultPlan(zones, newRules, clockOffsetsMicros);
    }

    public FaultPlan withClockOffset(List<String> hosts, long offsetMicros) {
        Map<String, Long> newOffsets = new TreeMap<>(clockOffsetsMicros);
        hosts.forEach(host -> newOffsets.put(host, offsetMicros));
        return new FaultPlan(zones, rules, newOffsets);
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

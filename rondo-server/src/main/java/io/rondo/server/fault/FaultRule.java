package io.rondo.server.fault;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A fault on some of the links between nodes.
 *
 * @param hosts IP addresses, or the zones of {@link Scope#BETWEEN_NAMED_ZONES}
 */
public record FaultRule(Scope scope, Set<String> hosts, LinkFault fault) {
    public enum Scope {
        EVERYWHERE,
        BETWEEN_ZONES,
        BETWEEN_NAMED_ZONES,
        /** From the rule's hosts to all others. */
        FROM_HOSTS,
        /** Between the rule's hosts and all others. */
        TO_AND_FROM_HOSTS,
        /** Between any two of the rule's hosts. */
        AMONG_HOSTS
    }

    boolean matches(String source, String destination, Map<String, String> zones) {
        return switch (scope) {
            case EVERYWHERE -> true;
            case BETWEEN_ZONES -> !Objects.equals(zones.get(source), zones.get(destination));
            case BETWEEN_NAMED_ZONES ->
                !Objects.equals(zones.get(source), zones.get(destination))
                        && Stream.of(source, destination)
                                .allMatch(host -> hosts.contains(zones.getOrDefault(host, "")));
            case FROM_HOSTS -> hosts.contains(source) && !hosts.contains(destination);
            case TO_AND_FROM_HOSTS -> hosts.contains(source) != hosts.contains(destination);
            case AMONG_HOSTS -> hosts.contains(source) && hosts.contains(destination);
        };
    }
}

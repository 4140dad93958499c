package io.rondo.server.fault;

import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A fault on some of the links between nodes. */
public record FaultRule(Scope scope, Set<String> hosts, LinkFault fault) {
    public enum Scope {
        EVERYWHERE,
        BETWEEN_ZONES,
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
            case FROM_HOSTS -> hosts.contains(source) && !hosts.contains(destination);
            case TO_AND_FROM_HOSTS -> hosts.contains(source) != hosts.contains(destination);
            case AMONG_HOSTS -> hosts.contains(source) && hosts.contains(destination);
        };
    }
}

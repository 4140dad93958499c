package io.rondo.verify.history;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Everything that the checkers read.
 *
 * @param external whether someone else injected the faults, so that {@code faults} says nothing
 * @param zones the zone of each node
 * @param replicas the replica nodes of each partition, as the driver computed them; empty if the ring changed
 * @param incidents node processes that exited by themselves, operator commands that failed, and defects of the change feed
 */
public record History(
        String scenario,
        long seed,
        boolean external,
        Map<Integer, String> zones,
        Map<Long, Set<Integer>> replicas,
        List<Fault> faults,
        List<String> incidents,
        List<Request> requests) {

    public History withRequests(List<Request> newRequests) {
        return new History(scenario, seed, external, zones, replicas, faults, incidents, newRequests);
    }
}

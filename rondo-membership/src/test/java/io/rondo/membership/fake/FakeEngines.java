package io.rondo.membership.fake;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.RangeStatus;
import io.rondo.protocol.ring.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The range statuses of one node. A copy and a drain each take a random time from the topology that starts them. */
final class FakeEngines {
    private static final long MAX_STEP_MICROS = 300_000;

    private record Step(Placement placement, long finishMicros) {}

    private final FakeCluster cluster;
    private final int nodeId;
    private final Map<Integer, Step> steps = new HashMap<>();
    private final Map<Integer, RangeStatus> statuses = new TreeMap<>();
    private Topology topology;

    FakeEngines(FakeCluster cluster, int nodeId, Topology topology) {
        this.cluster = cluster;
        this.nodeId = nodeId;
        this.topology = topology;
    }

    void setTopology(Topology newTopology) {
        // A gossiped address changes the state but not its topology.
        if (!newTopology.equals(topology)) {
            assertThat(newTopology.epoch()).isGreaterThan(topology.epoch());
        }
        topology = newTopology;
    }

    List<RangeStatus> getStatuses(boolean isStalled, boolean hasPartialCopies, long maxCompleteMicros) {
        long nowMicros = cluster.events.getNowMicros();
        long clusterMicros = cluster.getRunningNodes().stream()
                .filter(node -> node.nodeId == nodeId)
                .mapToLong(node ->
                        Math.min(maxCompleteMicros, node.membership.getClock().getClusterMicros()))
                .findFirst()
                .orElse(0);
        for (int range = 0; range < topology.ranges().getCount(); range++) {
            Placement placement = topology.getPlacement(range);
            if (!placement.isHolder(nodeId)) {
                statuses.remove(range);
                steps.remove(range);
                continue;
            }
            statuses.putIfAbsent(
                    range, new RangeStatus(range, placement.source().contains(nodeId), false, 0, 0, 0));
            Step step = steps.get(range);
            if (step == null || !step.placement.equals(placement)) {
                steps.put(range, new Step(placement, nowMicros + cluster.random.nextLong(MAX_STEP_MICROS)));
            } else if (step.finishMicros <= nowMicros && !isStalled) {
                statuses.put(range, new RangeStatus(range, true, true, placement.epoch(), clusterMicros, 0));
            }
            if (hasPartialCopies) {
                statuses.put(range, new RangeStatus(range, false, false, 0, 0, 0));
            }
            cluster.checker.recordStatus(nodeId, topology.epoch(), statuses.get(range));
        }
        return List.copyOf(statuses.values());
    }
}

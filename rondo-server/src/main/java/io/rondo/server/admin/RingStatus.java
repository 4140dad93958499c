package io.rondo.server.admin;

import io.rondo.membership.state.ClusterState;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** The body of {@code GET /admin/ring}: runs of adjacent ranges with the same replicas, the metadata range last. */
public record RingStatus(int epoch, List<Run> runs) {
    /**
     * Ranges with one placement.
     *
     * @param replicas node IDs
     * @param targetReplicas node IDs after the move; equal to {@code replicas} in the phase {@code STABLE}
     */
    public record Run(
            long firstToken,
            long lastToken,
            Placement.Phase phase,
            List<Integer> replicas,
            List<Integer> targetReplicas) {}

    static RingStatus fromTopology(Topology topology) {
        return fromPlacements(topology, topology::getPlacement);
    }

    /** The ring after all planned moves. */
    static RingStatus fromPlan(ClusterState state) {
        return fromPlacements(
                state.topology(),
                range -> Placement.createStable(
                        state.getEpoch(), state.plan().goals().get(range)));
    }

    private static RingStatus fromPlacements(Topology topology, IntFunction<Placement> placements) {
        Ranges ranges = topology.ranges();
        List<Run> runs = new ArrayList<>();
        int firstRange = 0;
        for (int range = 0; range < ranges.getCount(); range++) {
            Placement placement = placements.apply(range);
            if (range + 1 >= ranges.getMetadataRange() || !isSame(placement, placements.apply(range + 1))) {
                runs.add(new Run(
                        ranges.getFirstToken(firstRange),
                        ranges.getLastToken(range),
                        placement.phase(),
                        placement.source().stream().boxed().toList(),
                        placement.target().stream().boxed().toList()));
                firstRange = range + 1;
            }
        }
        return new RingStatus(topology.epoch(), runs);
    }

    private static boolean isSame(Placement first, Placement second) {
        return first.phase() == second.phase()
                && first.source().equals(second.source())
                && first.target().equals(second.target());
    }
}

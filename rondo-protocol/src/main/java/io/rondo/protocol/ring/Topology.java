package io.rondo.protocol.ring;

import java.util.List;

/**
 * The placement of every range in one epoch. A node may skip epochs.
 *
 * @param epoch starts at 1. The replicas of a range in placement epoch 1 start with no rows and need no copy.
 * @param placements indexed by range
 */
public record Topology(int epoch, Ranges ranges, List<Placement> placements) {
    public Placement getPlacement(int range) {
        return placements.get(range);
    }
}

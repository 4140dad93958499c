package io.rondo.protocol.ring;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The placement of every range in one epoch. A node may skip epochs.
 *
 * @param epoch starts at 1. The replicas of a range in placement epoch 1 start with no rows and need no copy.
 * @param placements indexed by range
 * @param losses oldest first
 * @param archive null unless an archive is started
 */
public record Topology(
        int epoch,
        Ranges ranges,
        List<Placement> placements,
        List<Loss> losses,
        ClockGaps clockGaps,
        FeatureLevel featureLevel,
        @Nullable ArchiveConfig archive) {
    public Topology(
            int epoch,
            Ranges ranges,
            List<Placement> placements,
            List<Loss> losses,
            ClockGaps clockGaps,
            FeatureLevel featureLevel) {
        this(epoch, ranges, placements, losses, clockGaps, featureLevel, null);
    }

    public Topology(int epoch, Ranges ranges, List<Placement> placements) {
        this(epoch, ranges, placements, List.of());
    }

    public Topology(int epoch, Ranges ranges, List<Placement> placements, List<Loss> losses) {
        this(epoch, ranges, placements, losses, ClockGaps.NONE, FeatureLevel.LATEST);
    }

    public Topology withFeatureLevel(FeatureLevel level) {
        return new Topology(epoch, ranges, placements, losses, clockGaps, level, archive);
    }

    /** The next epoch, which differs only in its archive. */
    public Topology createSuccessor(@Nullable ArchiveConfig newArchive) {
        return new Topology(epoch + 1, ranges, placements, losses, clockGaps, featureLevel, newArchive);
    }

    /** The newest loss that forced {@code range}, or null. */
    public @Nullable Loss findLoss(int range) {
        for (int index = losses.size() - 1; index >= 0; index--) {
            if (losses.get(index).ranges().get(range)) {
                return losses.get(index);
            }
        }
        return null;
    }

    public int countMetadataLosses() {
        return (int) losses.stream()
                .filter(loss -> loss.ranges().get(ranges.getMetadataRange()))
                .count();
    }

    /** The time of the latest loss at feature level 0.8.0, or 0. Nothing records which indexes were built after an earlier one. */
    public long getLatestLossMicros() {
        long latestMicros = 0;
        for (int index = 0; index < losses.size(); index++) {
            latestMicros = Math.max(latestMicros, losses.get(index).micros());
        }
        return featureLevel.supportsRelease08() && latestMicros > featureLevel.release08Micros() ? latestMicros : 0;
    }

    public boolean isLost(int nodeId) {
        return losses.stream().anyMatch(loss -> loss.nodeIds().contains(nodeId));
    }

    public Placement getPlacement(int range) {
        return placements.get(range);
    }

    /** Whether every majority of every replica set, before and after any move, has a node that matches {@code filter}. */
    public boolean intersectsEveryMajority(IntPredicate filter) {
        return placements.stream()
                .flatMap(placement -> Stream.of(placement.source(), placement.target()))
                .allMatch(replicas -> 2 * replicas.stream().filter(filter).count() >= replicas.size());
    }

    /** Whether the nodes that match {@code filter} can decide a transaction on every range. */
    public boolean hasMajorityOfEveryRange(IntPredicate filter) {
        return placements.stream().allMatch(placement -> hasMajority(placement, filter));
    }

    private static boolean hasMajority(Placement placement, IntPredicate filter) {
        return placement.getDecidingSets().stream()
                .allMatch(replicas -> 2 * replicas.stream().filter(filter).count() > replicas.size());
    }
}

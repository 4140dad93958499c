package io.rondo.membership.clock;

import io.rondo.protocol.ring.ClockGaps.Gap;
import java.util.List;
import java.util.function.Supplier;

/** Commits the gaps of a step to the cluster register. */
@FunctionalInterface
public interface GapWriter {
    /** Adds {@code gaps} in the epoch after {@code baseEpoch} or not at all, and runs {@code callback} whatever the outcome. */
    void addGaps(int baseEpoch, Supplier<List<Gap>> gaps, Runnable callback);
}

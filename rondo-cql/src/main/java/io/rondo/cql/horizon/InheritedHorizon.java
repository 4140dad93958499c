package io.rondo.cql.horizon;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The deletions of outcomes that the ranges of this cluster have not recorded. It is part of the schema, so a node that
 * knows a table also knows this.
 *
 * @param restored what the clusters had deleted from whose backups this one was restored
 * @param unrecordedMillis release 0.4.0 deleted outcomes by their age alone, and only of IDs up to this time
 * @param losses the recoveries in which those earlier clusters lost outcomes
 */
public record InheritedHorizon(Horizon restored, long unrecordedMillis, List<InheritedLoss> losses) {
    public static final InheritedHorizon NONE = new InheritedHorizon(Horizon.EMPTY, -1);

    /** That of a schema that release 0.4.0 has written last. */
    public static final InheritedHorizon UNBOUNDED = new InheritedHorizon(Horizon.EMPTY, Long.MAX_VALUE);

    public InheritedHorizon(Horizon restored, long unrecordedMillis) {
        this(restored, unrecordedMillis, List.of());
    }

    public InheritedHorizon withLosses(List<InheritedLoss> addedLosses) {
        return new InheritedHorizon(
                restored,
                unrecordedMillis,
                Stream.concat(losses.stream(), addedLosses.stream()).toList());
    }

    public InheritedHorizon withRestoreMicros(long nowMicros) {
        return new InheritedHorizon(
                restored,
                unrecordedMillis,
                losses.stream().map(loss -> loss.withRestoreMicros(nowMicros)).toList());
    }

    /**
     * The time of the latest inherited loss on any of {@code tokens}, or 0.
     *
     * @param isIdPastRetention whether the request's ID is past retention at a time in microseconds
     */
    public long getLossMicros(long[] tokens, LongPredicate isIdPastRetention) {
        return losses.stream()
                .filter(loss -> Arrays.stream(tokens).anyMatch(loss::containsToken))
                .mapToLong(loss -> loss.getEffectiveMicros(isIdPastRetention))
                .max()
                .orElse(0);
    }

    /**
     * The value for a cluster that is restored from a backup with this one.
     *
     * @param recorded the horizons of all ranges of the backup
     * @param maxUnrecordedMillis replaces a higher {@link #unrecordedMillis}
     */
    public InheritedHorizon toRestored(Horizon recorded, long maxUnrecordedMillis) {
        Horizon unrecorded = Horizon.ofInterval(0, Math.min(unrecordedMillis, maxUnrecordedMillis));
        return new InheritedHorizon(restored.merge(recorded).merge(unrecorded), NONE.unrecordedMillis, losses);
    }
}

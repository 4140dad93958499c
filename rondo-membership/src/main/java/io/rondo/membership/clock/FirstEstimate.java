package io.rondo.membership.clock;

import io.rondo.membership.host.SystemClock;
import io.rondo.membership.message.ClockState;
import io.rondo.membership.message.ClockState.Status;
import io.rondo.membership.runtime.Context;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cluster time of a starting node before any peer has one. That is the saved time. Only a new cluster, or one that
 * release 0.4.0 has just left, takes it from the wall clocks.
 */
final class FirstEstimate {
    /** How long the node waits for zones that do not answer. */
    private static final long TIMEOUT_MICROS = 3_000_000;

    /** Release 0.4.0 saved its time every 10 minutes. The rest allows for the stop during which the nodes are upgraded. */
    private static final long MAX_LEGACY_AGE_MICROS = 900_000_000;

    /** @param waitMicros how long the clock takes to pass every time that the node has used or confirmed */
    record Choice(long originMicros, ClockState state, long waitMicros) {}

    private final Context context;
    private final Samples samples;
    private final @Nullable SavedTime saved;
    private long deadlineMicros = Long.MAX_VALUE;

    FirstEstimate(Context context, Samples samples) {
        this.context = context;
        this.samples = samples;
        this.saved = SavedTime.readFrom(context.files);
    }

    /** The saved time and what has provably passed since, or null if this release has saved none. */
    @Nullable
    Choice resumeSavedTime() {
        if (saved == null || saved.reading() == null) {
            return null;
        }
        SystemClock system = context.host.clock();
        long elapsedMicros = saved.reading().getProvenElapsedMicros(system);
        long originMicros = saved.clusterMicros() + elapsedMicros - context.getNowMicros();
        ClockState state = saved.state();
        Status status = saved.reading().isElapsedTimePrecise(system) ? state.status() : Status.RESUMED;
        return new Choice(
                originMicros,
                new ClockState(state.ballot(), status, state.promisedBallot(), state.limitMicros()),
                saved.leadMicros() - elapsedMicros);
    }

    /** Returns null while the node must wait for further samples. */
    @Nullable
    Choice chooseFromWallClocks() {
        deadlineMicros = Math.min(deadlineMicros, context.getNowMicros() + TIMEOUT_MICROS);
        boolean isFounding = context.getState().getEpoch() == 1 && samples.coversZones(2);
        return isFounding || saved != null ? chooseWallClock(context.getNowMicros() >= deadlineMicros) : null;
    }

    /** The clock that the most zones confirm, then the most nodes. Of equal ones the earliest, because no step goes back. */
    private @Nullable Choice chooseWallClock(boolean isTimedOut) {
        List<List<Long>> zones = samples.groupWallOrigins();
        List<List<Long>> nodes =
                zones.stream().flatMap(List::stream).map(List::of).toList();
        long originMicros = zones.stream()
                .flatMap(List::stream)
                .max(Comparator.<Long>comparingLong(origin -> countAgreeingGroups(zones, origin))
                        .thenComparingLong(origin -> countAgreeingGroups(nodes, origin))
                        .thenComparing(Comparator.reverseOrder()))
                .orElseThrow();
        if (!isTimedOut
                && countAgreeingGroups(zones, originMicros)
                        < Math.min(2, context.getState().nodes().size())) {
            return null;
        }
        if (saved != null && originMicros + context.getNowMicros() > saved.clusterMicros() + MAX_LEGACY_AGE_MICROS) {
            return new Choice(saved.clusterMicros() - context.getNowMicros(), saved.state(), saved.leadMicros());
        }
        return new Choice(originMicros, new ClockState(0, Status.SETTLED, 0, 0), 0);
    }

    private static long countAgreeingGroups(List<List<Long>> groups, long originMicros) {
        return groups.stream()
                .filter(origins -> origins.stream().anyMatch(origin -> Samples.isAgreement(origin, originMicros)))
                .count();
    }
}

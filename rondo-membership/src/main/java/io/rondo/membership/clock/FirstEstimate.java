package io.rondo.membership.clock;

import io.rondo.membership.runtime.Context;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cluster time of a starting node: that of a running peer, or after a full stop the saved one. Only a new cluster
 * takes it from the wall clocks.
 */
final class FirstEstimate {
    /** How long the node waits for zones that do not answer. */
    private static final long TIMEOUT_MICROS = 3_000_000;

    /** The same after a reboot. A zone that has kept running has used no time further ahead of the saved one. */
    private static final long REBOOT_TIMEOUT_MICROS = SavedTime.SAVE_INTERVAL_MICROS + Confirmation.LIFETIME_MICROS;

    private static final int AWAITED_ZONE_COUNT = 3;

    /** Release 0.4.0 saved its time every 10 minutes. The rest allows for the stop during which the nodes are upgraded. */
    private static final long MAX_LEGACY_AGE_MICROS = 900_000_000;

    /** @param isStep whether peers that are behind {@code originMicros} must follow it */
    record Choice(long originMicros, boolean isStep) {}

    private final Context context;
    private final Samples samples;
    private final @Nullable SavedTime saved;
    private final @Nullable Long resumedOriginMicros;
    private final long timeoutMicros;
    private final long startMicros;
    private final long maxUsedMicros;
    private long deadlineMicros = Long.MAX_VALUE;

    FirstEstimate(Context context, Samples samples) {
        this.context = context;
        this.samples = samples;
        this.saved = SavedTime.readFrom(context.files);
        this.resumedOriginMicros = saved == null || saved.reading() == null
                ? null
                : saved.clusterMicros()
                        + saved.reading().getProvenElapsedMicros(context.host.clock())
                        - context.getNowMicros();
        this.timeoutMicros = saved != null
                        && saved.reading() != null
                        && saved.reading().getProvenElapsedMicros(context.host.clock()) == 0
                ? REBOOT_TIMEOUT_MICROS
                : TIMEOUT_MICROS;
        this.startMicros = context.getNowMicros();
        this.maxUsedMicros = saved == null ? 0 : saved.computeMaxUsedMicros(context.host.clock());
    }

    /** The latest confirmed cluster time on this node's disk and at its peers, or 0. */
    long getLastConfirmedMicros() {
        return samples.stream()
                .mapToLong(
                        sample -> sample.pong().clusterMicros() - sample.pong().unconfirmedMicros())
                .reduce(saved == null ? 0 : saved.clusterMicros(), Math::max);
    }

    /** The cluster time by this node's own evidence, or 0 if it has none. */
    long getResumedMicros() {
        return resumedOriginMicros == null ? 0 : resumedOriginMicros + context.getNowMicros();
    }

    /**
     * Returns null while the node must wait for further samples, or for cluster time to pass the timestamps on its disk. A
     * transaction would carry those to other ranges, and shorten the TTL of their new cells.
     */
    @Nullable
    Choice chooseOrigin() {
        Choice choice = findCandidate();
        return choice != null && choice.originMicros() + context.getNowMicros() >= maxUsedMicros ? choice : null;
    }

    private @Nullable Choice findCandidate() {
        Sample runningPeer = samples.stream()
                .filter(Sample::hasClusterTime)
                .max(Comparator.comparing(Sample::isConfirmed)
                        .thenComparingLong(sample -> sample.pong().stepMicros()))
                .orElse(null);
        if (runningPeer != null) {
            return continueFrom(runningPeer);
        }
        deadlineMicros = Math.min(deadlineMicros, context.getNowMicros() + timeoutMicros);
        boolean isTimedOut = context.getNowMicros() >= deadlineMicros;
        Long resumed = findResumedOrigin();
        if (resumed != null) {
            return isTimedOut || samples.coversZones(AWAITED_ZONE_COUNT) ? new Choice(resumed, true) : null;
        }
        boolean isFounding = context.getState().getEpoch() == 1 && samples.coversZones(2);
        return isFounding || saved != null ? chooseWallClock(isTimedOut) : null;
    }

    private Choice continueFrom(Sample peer) {
        if (saved != null && saved.reading() != null) {
            long savedOriginMicros = saved.clusterMicros() - context.getNowMicros();
            if (savedOriginMicros > peer.getHighestOriginMicros()) {
                // The peer has resumed from an older time, and is behind the timestamps on this node's disk.
                return new Choice(saved.clusterMicros() - startMicros, true);
            }
        }
        // A starting node's exchanges are slow, so one of its own clocks is more precise if it is consistent with the
        // sample.
        long originMicros = Stream.concat(
                        Stream.ofNullable(resumedOriginMicros), Stream.of(context.clock.getWallOriginMicros()))
                .filter(origin -> peer.clampOrigin(origin) == origin)
                .findFirst()
                .orElse(peer.getLowestOriginMicros());
        return new Choice(originMicros, false);
    }

    /** The latest resumed time of this node and its starting peers. None of them is ahead of the time that has really passed. */
    private @Nullable Long findResumedOrigin() {
        Stream<Long> peerOrigins = samples.stream()
                .filter(sample -> sample.pong().resumedMicros() != 0)
                .map(sample -> sample.pong().resumedMicros() - sample.receivedMicros());
        return Stream.concat(Stream.ofNullable(resumedOriginMicros), peerOrigins)
                .max(Long::compare)
                .orElse(null);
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
            return new Choice(saved.clusterMicros() - context.getNowMicros(), true);
        }
        return new Choice(originMicros, false);
    }

    private static long countAgreeingGroups(List<List<Long>> groups, long originMicros) {
        return groups.stream()
                .filter(origins -> origins.stream().anyMatch(origin -> Samples.isAgreement(origin, originMicros)))
                .count();
    }
}

package io.rondo.protocol.backup;

import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.txn.Definition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Suspends an engine's proposals, votes and acceptances while a backup chooses its points, and then fences each range at its
 * point. Every majority has a replica that does so. Thus no transaction commits at or above a point before all those replicas
 * are suspended, and none that starts afterwards commits below one, whatever the clocks show. See journal/backup.md.
 */
public final class VoteHold {
    /** A hold expires after this time and the backup's round trip, so that a failed backup cannot stall writes. */
    public static final long TIMEOUT_MICROS = 250_000;

    private static final long MAX_ROUND_TRIP_MICROS = 750_000;

    private final Ring ring;
    private final Scheduler scheduler;
    private final Outbox outbox;
    private final ReplicaState state;
    private final Runnable onEnd;
    private Scheduler.Timer expiry = Scheduler.Timer.NONE;
    private long activeHoldId;

    public VoteHold(Ring ring, Scheduler scheduler, Outbox outbox, ReplicaState state, Runnable onEnd) {
        this.ring = ring;
        this.scheduler = scheduler;
        this.outbox = outbox;
        this.state = state;
        this.onEnd = onEnd;
    }

    public static long computeTimeoutMicros(long roundTripMicros) {
        return TIMEOUT_MICROS + Math.clamp(roundTripMicros, 0, MAX_ROUND_TRIP_MICROS);
    }

    public boolean isActive() {
        return expiry.isScheduled();
    }

    /** Returns empty, and changes nothing, if a hold is already active. */
    public Optional<HoldReport> startHold(long holdId, long roundTripMicros) {
        if (isActive()) {
            return Optional.empty();
        }
        activeHoldId = holdId;
        expiry = scheduler.schedule(computeTimeoutMicros(roundTripMicros), onEnd);
        Map<Integer, Long> boundMicrosByRange = new HashMap<>();
        Set<List<Integer>> undecidedRanges = new HashSet<>();
        for (RangeState range : getDataRanges()) {
            boundMicrosByRange.put(range.getIndex(), getWitnessedBoundMicros(range));
            for (TokenEntry entry : range.getEntries()) {
                Definition definition = entry.getTxn().getDefinition();
                if (definition != null && !entry.getTxn().isDecided()) {
                    undecidedRanges.add(getDataRangeIndexes(definition));
                }
            }
        }
        undecidedRanges.removeIf(ranges -> ranges.size() < 2);
        return Optional.of(new HoldReport(boundMicrosByRange, undecidedRanges));
    }

    /**
     * Fences each data range at its element of {@code pointMicros}, ends the hold, and passes true once the fences are durable.
     * Passes false if {@code holdId} is not active, or if a point would move a range's timestamps far into the future.
     */
    public void finishHold(long holdId, long[] pointMicros, Consumer<Boolean> callback) {
        List<RangeState> ranges = getDataRanges();
        if (isHeldBy(holdId) && ranges.stream().allMatch(range -> isNear(range, pointMicros[range.getIndex()]))) {
            for (RangeState range : ranges) {
                state.raiseFence(range, pointMicros[range.getIndex()], range.getFenceEpoch());
                state.requireBarrier(range, pointMicros[range.getIndex()]);
            }
            outbox.runAfterSync(() -> callback.accept(true));
        } else {
            callback.accept(false);
        }
        cancelHold(holdId);
    }

    public void cancelHold(long holdId) {
        if (isHeldBy(holdId)) {
            expiry.cancel();
            onEnd.run();
        }
    }

    private boolean isHeldBy(long holdId) {
        return isActive() && activeHoldId == holdId;
    }

    private boolean isNear(RangeState range, long pointMicros) {
        return pointMicros
                <= Math.max(getWitnessedBoundMicros(range), state.getCurrentMicros(range))
                        + BackupSource.MAX_POINT_LEAD_MICROS;
    }

    private static long getWitnessedBoundMicros(RangeState range) {
        return Math.max(
                Math.max(range.getHighestMicros() + 1, range.getAppliedBoundMicros()),
                Math.max(range.getFenceMicros(), range.getWatermark().getHighestMicros()));
    }

    private List<RangeState> getDataRanges() {
        return state.getRanges().stream()
                .filter(range -> isDataRange(range.getIndex()))
                .toList();
    }

    private List<Integer> getDataRangeIndexes(Definition definition) {
        if (definition.id().isSliced()) {
            // The slice does not show the other ranges, whose replicas may vote only after their fences.
            return IntStream.range(0, ring.getRanges().dataRangeCount()).boxed().toList();
        }
        return Arrays.stream(definition.tokens())
                .mapToInt(ring::getRange)
                .filter(this::isDataRange)
                .distinct()
                .boxed()
                .toList();
    }

    private boolean isDataRange(int range) {
        return range < ring.getRanges().dataRangeCount();
    }
}

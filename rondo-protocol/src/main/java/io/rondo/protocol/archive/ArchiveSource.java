package io.rondo.protocol.archive;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Archived;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.ArchiveBacklog;
import io.rondo.protocol.state.OutcomePositions;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.LogInterval;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives the host what it writes to the archive. The outcomes below a range's watermark are final and equal on all replicas, so any
 * replica may archive any interval, and duplicates do no harm. To avoid them, one replica of each range is <em>preferred</em>, and the others wait.
 *
 * <p>About once in a barrier interval, the host calls {@link #readBatch}, stores the result durably, and calls {@link #markSealed}. Once the
 * archive's store has it, the host calls {@link #announceArchived}. Each call names the epoch of its archive, and does nothing if that has been stopped.
 */
public final class ArchiveSource {
    /** Another replica takes over an interval that has been final for this many barrier intervals, or up to twice as many. */
    private static final int TAKEOVER_IN_BARRIER_INTERVALS = 4;

    /** The history limit applies to unsealed outcomes once the host has not read all due ones for this many barrier intervals. */
    private static final int SEALING_TIMEOUT_IN_BARRIER_INTERVALS = 16;

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    /** Bounds the time for which one call occupies the event loop. */
    private static final int TARGET_OUTCOMES_PER_BATCH = 4096;

    private final Identity self;
    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final Outbox outbox;
    private final Observer observer;
    private final ReplicaState state;
    private final ArchiveBacklog backlog;

    /** By range, the end of the final intervals at the start of the current takeover period. */
    private Int2ObjectMap<Bound> recentEnds = new Int2ObjectOpenHashMap<>();
    /** The same for the previous period. What is still unsealed below that is overdue. */
    private Int2ObjectMap<Bound> overdueEnds = new Int2ObjectOpenHashMap<>();

    private long periodEndMicros;
    private long sealingDeadlineMicros = NO_DEADLINE;

    public ArchiveSource(
            Identity self,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            FailureDetector failureDetector,
            Outbox outbox,
            Observer observer,
            ReplicaState state) {
        this.self = self;
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.outbox = outbox;
        this.observer = observer;
        this.state = state;
        this.backlog = state.getArchiveBacklog();
        backlog.setSealingCheck(this::isHostSealing);
    }

    /**
     * Reads the intervals that this replica should seal now, up to about {@code byteLimit}.
     *
     * @param pacer runs before each outcome on the thread that reads the journal, and may pause it
     */
    public void readBatch(int archiveEpoch, int byteLimit, Runnable pacer, Consumer<LogBatch> callback) {
        if (archiveEpoch != ring.getArchiveEpoch()) {
            callback.accept(LogBatch.EMPTY);
            return;
        }
        startPeriodIfDue();
        List<OutcomePositions> selections = new ArrayList<>();
        LongArrayList positions = new LongArrayList();
        int[] ranges = backlog.listRanges();
        for (int index = 0; index < ranges.length && positions.size() < TARGET_OUTCOMES_PER_BATCH; index++) {
            for (LogInterval interval : listDueIntervals(ranges[index])) {
                selections.add(backlog.selectPositions(interval));
                positions.addAll(selections.getLast().positions());
            }
        }
        positions.unstableSort(null);
        state.readParts(positions.toLongArray(), byteLimit, pacer, outcomes -> {
            boolean isPartial = outcomes.size() < positions.size();
            long unreadPosition = isPartial ? positions.getLong(outcomes.size()) : ReplicaState.NO_POSITION;
            List<LogInterval> intervals = selections.stream()
                    .map(selection -> selection.selectPrefix(unreadPosition))
                    .filter(interval -> !interval.isEmpty())
                    .toList();
            if (isPartial && intervals.isEmpty()) {
                readBatch(archiveEpoch, Math.clamp(2L * byteLimit, 1, Integer.MAX_VALUE), pacer, callback);
            } else {
                boolean isTruncated = isPartial || positions.size() >= TARGET_OUTCOMES_PER_BATCH;
                if (!isTruncated) {
                    extendSealingDeadline();
                }
                callback.accept(new LogBatch(intervals, outcomes, isTruncated));
            }
        });
    }

    /** Releases the journal records of {@code intervals}, which the host has stored durably. */
    public void markSealed(int archiveEpoch, List<LogInterval> intervals) {
        if (archiveEpoch == ring.getArchiveEpoch()) {
            intervals.forEach(backlog::removeInterval);
        }
    }

    /** Tells the other replicas that the archive's store has {@code intervals}. */
    public void announceArchived(int archiveEpoch, List<LogInterval> intervals) {
        if (archiveEpoch != ring.getArchiveEpoch()) {
            return;
        }
        for (LogInterval interval : intervals) {
            Shards shards = ring.getBarrierShards(interval.range());
            int receiverMask = failureDetector.getLiveMask(shards) & ~shards.getBit(self.getNodeId());
            outbox.sendToVoters(shards, receiverMask, new Archived(archiveEpoch, interval));
        }
    }

    /** See {@link ArchiveBacklog#findOldestUnsealedMicros}. */
    public long findOldestUnsealedMicros() {
        return backlog.findOldestUnsealedMicros();
    }

    public void onArchived(Archived message) {
        markSealed(message.epoch(), List.of(message.interval()));
    }

    /** Null unless this replica of {@code rangeIndex} is current and preferred. A brief suspicion must not cause a second copy, so the host judges which nodes are down. */
    public @Nullable BaseScan startBaseScan(int rangeIndex, IntPredicate isDown) {
        RangeState range = state.findRange(rangeIndex);
        return range != null && range.isCurrent() && findPreferredReplica(rangeIndex, isDown) == self.getNodeId()
                ? new BaseScan(ring, state, range, settings.chunkBytes())
                : null;
    }

    /** After a restart, the first call starts the timeout. */
    private boolean isHostSealing() {
        if (sealingDeadlineMicros == NO_DEADLINE) {
            extendSealingDeadline();
        }
        return scheduler.getNowMicros() < sealingDeadlineMicros;
    }

    private void extendSealingDeadline() {
        sealingDeadlineMicros =
                scheduler.getNowMicros() + SEALING_TIMEOUT_IN_BARRIER_INTERVALS * settings.barrierIntervalMicros();
    }

    private void startPeriodIfDue() {
        long nowMicros = scheduler.getNowMicros();
        if (nowMicros < periodEndMicros) {
            return;
        }
        periodEndMicros = nowMicros + TAKEOVER_IN_BARRIER_INTERVALS * settings.barrierIntervalMicros();
        overdueEnds = recentEnds;
        recentEnds = new Int2ObjectOpenHashMap<>();
        for (int range : backlog.listRanges()) {
            for (LogInterval interval : backlog.listFinalIntervals(range)) {
                recentEnds.merge(range, interval.to(), Bound::max);
                failureDetector.probeNode(findPreferredReplica(range));
            }
        }
    }

    /** A node that has dropped the range gets no {@link Archived} for it, and may be about to leave the cluster. */
    private List<LogInterval> listDueIntervals(int range) {
        List<LogInterval> intervals = backlog.listFinalIntervals(range);
        if (intervals.isEmpty() || state.findRange(range) == null || findPreferredReplica(range) == self.getNodeId()) {
            return intervals;
        }
        List<LogInterval> overdue = intervals.stream()
                .filter(interval -> !interval.from().covers(overdueEnds.getOrDefault(range, Bound.ZERO)))
                .toList();
        if (!overdue.isEmpty()) {
            observer.countEvent(Event.ARCHIVE_TAKEOVER);
        }
        return overdue;
    }

    private int findPreferredReplica(int range) {
        return findPreferredReplica(range, failureDetector::isSuspected);
    }

    /** The first voter that is not down, in an order that depends on the range. This node if there is none. */
    private int findPreferredReplica(int range, IntPredicate isDown) {
        NodeSet voters = ring.getShards(range).voters();
        // The index itself would give all ranges of a loop to one node if there are as many loops as voters.
        int firstIndex = Math.floorMod(HashCommon.mix(range), voters.size());
        for (int offset = 0; offset < voters.size(); offset++) {
            int nodeId = voters.get((firstIndex + offset) % voters.size());
            if (nodeId == self.getNodeId() || !isDown.test(nodeId)) {
                return nodeId;
            }
        }
        return self.getNodeId();
    }
}

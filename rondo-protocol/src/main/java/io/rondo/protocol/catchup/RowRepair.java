package io.rondo.protocol.catchup;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.host.RowExporter;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.message.RepairRefusal;
import io.rondo.protocol.message.RepairReply;
import io.rondo.protocol.message.RepairRequest;
import io.rondo.protocol.replica.DependencyWaits;
import io.rondo.protocol.replica.RowDamage;
import io.rondo.protocol.replica.Watermarks;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.DiskSpaceGuard;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.Effect;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces damaged rows with those of a peer. The replica stays current meanwhile: it votes, and applies outcomes, which
 * need no read. Each chunk takes three steps:
 *
 * <ol>
 *   <li>A peer returns rows that include all that this replica had applied before.
 *   <li>This replica waits until it has applied all that those rows can include.
 *   <li>It stores the rows, updated with the writes that it has applied since step 1. Writes are blind, so it does not
 *       matter which of them the peer had.
 * </ol>
 */
public final class RowRepair {
    private static final int MAX_CONCURRENT_CHUNKS = 4;

    /** A chunk awaits late replies for this many timeouts, unless the writes that it records exceed this many chunk sizes. */
    private static final int MAX_TIMEOUTS_PER_CHUNK = 64;

    private static final int MAX_RECORDED_CHUNKS = 64;

    private final Identity self;
    private final DiskSpaceGuard diskSpaceGuard;
    private final RowDamage rowDamage;
    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final RoundTrips roundTrips;
    private final Outbox outbox;
    private final Observer observer;
    private final RowStore rowStore;
    private final ReplicaState state;
    private final FrontierSync frontierSync;
    private final RowSalvage salvage;
    /** The rest of this pass over the damage, each interval within one range. One that fails waits for the next pass. */
    private final ArrayDeque<Write.DeleteInterval> queue = new ArrayDeque<>();

    private final List<Chunk> chunks = new ArrayList<>();

    private long nextPassMicros;

    public RowRepair(
            Identity self,
            DiskSpaceGuard diskSpaceGuard,
            RowDamage rowDamage,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            FailureDetector failureDetector,
            RoundTrips roundTrips,
            Outbox outbox,
            Observer observer,
            RowStore rowStore,
            RowExporter rowExporter,
            ReplicaState state,
            Watermarks watermarks,
            DependencyWaits waits) {
        this.self = self;
        this.diskSpaceGuard = diskSpaceGuard;
        this.rowDamage = rowDamage;
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.roundTrips = roundTrips;
        this.outbox = outbox;
        this.observer = observer;
        this.rowStore = rowStore;
        this.state = state;
        this.frontierSync = new FrontierSync(watermarks, waits);
        this.salvage = new RowSalvage(settings, ring, outbox, rowStore, rowExporter, state, this::mayRepair);
    }

    public void startPassIfDue(long nowMicros) {
        rowDamage.removeRepairedKeys();
        salvage.salvageNextChunk();
        if (state.getDamage().isEmpty() || !chunks.isEmpty() || nowMicros < nextPassMicros) {
            return;
        }
        nextPassMicros = nowMicros + settings.barrierIntervalMicros();
        for (int index = 0; index < ring.getRanges().getCount(); index++) {
            if (state.findRange(index) != null) {
                queue.addAll(findDamage(index));
            } else if (self.ownsRange(index)) {
                deleteDamagedRows(index);
            }
        }
        startChunks();
    }

    /** Replaces the readable but wrong rows of {@code interval} with those on which {@code agreeingNodes} agree. */
    public void repairDifference(Write.DeleteInterval interval, NodeSet agreeingNodes) {
        startChunk(interval, agreeingNodes);
    }

    /** Gives up the damaged rows of a range that has no other replica left. */
    public void abandonDamagedRows(int rangeIndex) {
        salvage.addRange(rangeIndex);
    }

    /** Gives up the damaged rows of a range that this engine does not hold. */
    public void deleteDamagedRows(int rangeIndex) {
        Ranges ranges = ring.getRanges();
        state.getCopyWriter().deleteDamagedRows(ranges.getStartKey(rangeIndex), ranges.getEndKey(rangeIndex));
    }

    public void onRequest(Address sender, RangeState range, RepairRequest request) {
        KeyIntervals damage = state.getDamage()
                .intersect(request.span().start(), requireNonNull(request.span().end()));
        if (!damage.isEmpty()) {
            outbox.send(sender, new RepairRefusal(request.requestId(), damage.toDeletions()));
            return;
        }
        Consumer<@Nullable Page> reply = page -> outbox.send(
                sender,
                new RepairReply(request.requestId(), page, FrontierSync.getFrontiers(state, range, request.span())));
        frontierSync.awaitFrontiers(range, request.applied(), isReached -> {
            if (isReached) {
                state.getRows(range).readPage(request.span(), settings.chunkBytes(), reply);
            } else {
                reply.accept(null);
            }
        });
    }

    public void onReply(Address sender, RepairReply reply) {
        recordAnswer(sender, reply.requestId()).ifPresent(chunk -> chunk.onReply(reply));
    }

    public void onRefusal(Address sender, RepairRefusal refusal) {
        recordAnswer(sender, refusal.requestId())
                .ifPresent(chunk -> chunk.onPeerDamage(sender.nodeId(), refusal.damage()));
    }

    public void onApplied(Effect effect) {
        salvage.recordWrites(effect.writes());
        for (int index = 0; index < chunks.size(); index++) {
            chunks.get(index).recordWrites(effect);
        }
    }

    /** Returns the chunk that waits for an answer to {@code requestId}. */
    private Optional<Chunk> recordAnswer(Address sender, long requestId) {
        Optional<Chunk> waitingChunk = chunks.stream()
                .filter(chunk -> chunk.requestId == requestId && chunk.timeout.isScheduled())
                .findFirst();
        waitingChunk.ifPresent(chunk -> chunk.unansweredMask &= ~chunk.shards.getBit(sender.nodeId()));
        return waitingChunk;
    }

    private List<Write.DeleteInterval> findDamage(int rangeIndex) {
        Ranges ranges = ring.getRanges();
        return state.getDamage()
                .intersect(ranges.getStartKey(rangeIndex), ranges.getEndKey(rangeIndex))
                .toDeletions();
    }

    private void startChunks() {
        while (chunks.size() < MAX_CONCURRENT_CHUNKS && !queue.isEmpty()) {
            startChunk(queue.remove(), null);
        }
    }

    private void startChunk(Write.DeleteInterval interval, @Nullable NodeSet agreeingNodes) {
        RangeState range = state.findRangeOfToken(Keys.getToken(interval.key()));
        if (range != null && mayRepair(range)) {
            Chunk chunk = new Chunk(range, interval, agreeingNodes);
            chunks.add(chunk);
            chunk.askNextPeer();
        }
    }

    /** Only a voter receives every transaction. */
    private boolean mayRepair(RangeState range) {
        return range.isCurrent()
                && ring.getShards(range.getIndex()).voters().contains(self.getNodeId())
                && diskSpaceGuard.mayStoreRows(ring.getShards(range.getIndex()))
                && !rowStore.isBacklogged();
    }

    /** The repair of the first rows of an interval. */
    private final class Chunk {
        final RangeState range;
        final int copyCount;
        final int lossEpoch;
        final boolean isForDamage;
        final Write.DeleteInterval interval;
        final Span span;
        final List<Write> laterWrites = new ArrayList<>();
        final Shards shards;
        final int excludedMask;
        /** The same for each peer, so that a reply counts even if a large row or a slow read has delayed it beyond its timeout. */
        final long requestId = self.createRequestId();

        int askedMask;
        int unansweredMask;
        /** The peers at which all of {@link #interval} is damaged. */
        int damagedMask;

        int timeoutCount;
        Scheduler.Timer timeout = Scheduler.Timer.NONE;

        /** @param agreeingNodes null for damaged rows, which any peer can replace */
        Chunk(RangeState range, Write.DeleteInterval interval, @Nullable NodeSet agreeingNodes) {
            this.isForDamage = agreeingNodes == null;
            this.range = range;
            this.copyCount = range.getCopyCount();
            this.lossEpoch = ring.getLossEpoch(range.getIndex());
            this.interval = interval;
            this.shards = ring.getShards(range.getIndex());
            this.excludedMask =
                    agreeingNodes == null ? shards.getBit(self.getNodeId()) : ~shards.getMask(agreeingNodes);
            this.span = new Span(interval.key(), interval.end(), false, Span.UNLIMITED, settings.chunkBytes());
        }

        void askNextPeer() {
            if (isForDamage && (damagedMask | excludedMask) == shards.getFullMask()) {
                rowDamage.markLost(interval);
            }
            int mask = failureDetector.getLiveMask(shards) & ~askedMask & ~excludedMask;
            if (!isValid() || (mask == 0 && !shouldAwaitLateReply())) {
                scheduler.defer(this::finish);
                return;
            }
            if (mask == 0) {
                askedMask = 0;
            } else {
                sendRequest(roundTrips.selectNearest(shards, mask));
            }
            timeout = scheduler.schedule(
                    mask == 0 ? settings.barrierIntervalMicros() : settings.requestTimeoutMicros(), () -> {
                        timeoutCount++;
                        askNextPeer();
                    });
        }

        private boolean shouldAwaitLateReply() {
            return unansweredMask != 0
                    && timeoutCount < MAX_TIMEOUTS_PER_CHUNK
                    && shards.equals(ring.getShards(range.getIndex()))
                    && Write.countBytes(laterWrites) < (long) MAX_RECORDED_CHUNKS * settings.chunkBytes();
        }

        private void sendRequest(int nodeId) {
            askedMask |= shards.getBit(nodeId);
            unansweredMask |= shards.getBit(nodeId);
            int epoch = ring.getPlacementEpoch(range.getIndex());
            outbox.send(
                    nodeId,
                    new RepairRequest(
                            range.getIndex(), epoch, requestId, span, FrontierSync.getFrontiers(state, range, span)));
            failureDetector.probeNode(nodeId);
        }

        /** Splits the interval at the bounds of {@code peerDamage}, so that each part comes from a peer that has all of it. */
        void onPeerDamage(int nodeId, List<Write.DeleteInterval> peerDamage) {
            timeout.cancel();
            KeyIntervals intactKeys = KeyIntervals.EMPTY.union(interval.key(), interval.end());
            for (Write.DeleteInterval part : peerDamage) {
                intactKeys = intactKeys.subtract(part.key(), part.end());
            }
            if (intactKeys.isEmpty() || !isForDamage) {
                damagedMask |= shards.getBit(nodeId);
                askNextPeer();
                return;
            }
            queue.addAll(intactKeys.toDeletions());
            queue.addAll(peerDamage);
            finish();
        }

        void onReply(RepairReply reply) {
            timeout.cancel();
            Page page = reply.page();
            if (page == null || !isValid()) {
                askNextPeer();
                return;
            }
            frontierSync.awaitFrontiers(range, reply.applied(), isReached -> {
                if (isReached && isValid()) {
                    storeRows(page);
                }
                outbox.runAfterSync(this::finish);
            });
        }

        void recordWrites(Effect effect) {
            if (span.getFirstToken() <= effect.token() && effect.token() <= span.getLastToken()) {
                laterWrites.addAll(effect.writes());
            }
        }

        private void storeRows(Page page) {
            byte[] end = page.getEndKey(interval.end());
            NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
            page.rows().forEach(row -> rows.put(row.key(), row.value()));
            laterWrites.forEach(write -> write.applyTo(rows));
            List<Write> writes = new ArrayList<>(List.of(new Write.DeleteInterval(interval.key(), end)));
            rows.subMap(interval.key(), end).forEach((key, value) -> writes.add(new Write.Put(key, value)));
            state.getCopyWriter().replaceRows(range.getIndex(), writes);
            observer.onEvent(Event.ROWS_REPAIRED, writes.size() - 1);
            state.getDamage().intersect(end, interval.end()).toDeletions().forEach(queue::addFirst);
        }

        /** Whether the rows still need the repair, and have changed by {@link #laterWrites} alone. */
        private boolean isValid() {
            return range.isCurrent()
                    && range.getCopyCount() == copyCount
                    && lossEpoch == ring.getLossEpoch(range.getIndex())
                    && (!isForDamage || state.getDamage().intersects(span));
        }

        private void finish() {
            chunks.remove(this);
            startChunks();
        }
    }
}

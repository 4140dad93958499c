package io.rondo.protocol.catchup;

import io.rondo.protocol.barrier.Watermarks;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.CatchUpRefusal;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.replica.Learner;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.TokenDependencies;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/** Pulls a copy of each range that is not current, a few at a time. The next chunk is requested once the last is synced. */
public final class CatchUp {
    private static final int MAX_SESSIONS = 8;

    private static final class Attempts {
        int count;
        long nextMicros;
    }

    private final Context context;
    private final ReplicaState state;
    private final Learner learner;
    private final Watermarks watermarks;
    private final Long2ObjectMap<Session> sessions = new Long2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Attempts> attemptsByRange = new Int2ObjectOpenHashMap<>();
    private final Throttle throttle;
    private final LoadMonitor loadMonitor;
    private final SlowStart slowStart;

    public CatchUp(Context context, ReplicaState state, Learner learner, Watermarks watermarks) {
        this.context = context;
        this.state = state;
        this.learner = learner;
        this.watermarks = watermarks;
        this.loadMonitor = new LoadMonitor(context, state);
        this.slowStart = new SlowStart(context.getSettings().barrierIntervalMicros());
        this.throttle = new Throttle(context.getSettings().snapshotBytesPerSecond(), Long.MAX_VALUE);
    }

    /** Starts the copies for which there is capacity, and returns whether any range needs one. */
    public boolean startSessions() {
        boolean isNeeded = false;
        long nowMicros = context.getNowMicros();
        int heldCount =
                (int) state.getRanges().stream().filter(RangeState::hasRows).count();
        for (RangeState range : state.getRanges()) {
            if (sessions.size() >= MAX_SESSIONS) {
                return true;
            }
            if (!range.isCurrent() && !isLeaving(range)) {
                isNeeded = true;
                Attempts attempts = attemptsByRange.computeIfAbsent(range.getIndex(), _ -> new Attempts());
                if (nowMicros >= attempts.nextMicros && admit(range, attempts, heldCount)) {
                    startSession(range, attempts);
                }
            }
        }
        return isNeeded;
    }

    public void onChunk(CatchUpChunk chunk) {
        Session session = sessions.get(chunk.sessionId());
        if (session != null && session.isAwaitingChunk && chunk.chunkIndex() == session.chunkIndex) {
            session.storeChunk(chunk);
        }
    }

    public void onRefusal(CatchUpRefusal refusal) {
        Session session = sessions.get(refusal.sessionId());
        if (session != null) {
            session.abort();
        }
    }

    /** Only the first attempt on a range that adds load waits. A range on which this engine already votes never does. */
    private boolean admit(RangeState range, Attempts attempts, int heldCount) {
        if (attempts.count > 0
                || range.hasRows()
                || context.getRing().getShards(range.getIndex()).voters().contains(context.getNodeId())) {
            return true;
        }
        long nowMicros = context.getNowMicros();
        boolean isAdmitted = slowStart.mayStartCopy(heldCount, sessions.size(), loadMonitor.getLoad(), nowMicros);
        if (isAdmitted) {
            slowStart.recordStart(heldCount, nowMicros);
        }
        return isAdmitted;
    }

    private boolean isLeaving(RangeState range) {
        Placement placement = context.getRing().getPlacement(range.getIndex());
        return placement.phase() == Placement.Phase.CLEANUP
                && !placement.target().contains(context.getNodeId());
    }

    private void startSession(RangeState range, Attempts attempts) {
        Shards shards = context.getRing().getBarrierShards(range.getIndex());
        int[] sources = shards.voters().stream()
                .filter(nodeId ->
                        nodeId != context.getNodeId() && !context.getPeers().isSuspected(nodeId))
                .toArray();
        if (sources.length > 0) {
            int rotation = range.getIndex() / context.getHost().loopCount() + attempts.count++;
            Session session = new Session(
                    range,
                    attempts,
                    sources[rotation % sources.length],
                    context.getPeers().getTimeoutMicros(shards));
            attempts.nextMicros = Long.MAX_VALUE;
            sessions.put(session.id, session);
            session.requestNextChunk();
        }
    }

    private final class Session {
        final long id = context.createRequestId();
        final RangeState range;
        final Attempts attempts;
        final int sourceNodeId;
        final long timeoutMicros;
        final long fromMicros;
        final long requiredMicros;
        final List<TokenDependencies> exceptions;
        final int lossEpoch;
        final ChunkWriter writer;
        Scheduler.Timer timer = Scheduler.Timer.NONE;
        long deadlineMicros;
        long copyId;
        int chunkIndex;
        boolean isAwaitingChunk;

        Session(RangeState range, Attempts attempts, int sourceNodeId, long timeoutMicros) {
            this.range = range;
            this.attempts = attempts;
            this.sourceNodeId = sourceNodeId;
            this.timeoutMicros = timeoutMicros;
            this.lossEpoch = context.getRing().getLossEpoch(range.getIndex());
            this.writer = new ChunkWriter(context, state, range, this::shouldContinue);
            this.fromMicros = range.hasRows() ? range.getComplete().getLowestMicros() : CatchUpRequest.NO_ROWS;
            this.requiredMicros = Math.max(range.getComplete().micros(), range.getAppliedBoundMicros());
            this.exceptions = range.getWatermark().exceptions().keySet().stream()
                    .map(token ->
                            new TokenDependencies(token, new Dependencies(state.getFrontier(range, token), List.of())))
                    .toList();
        }

        void requestNextChunk() {
            if (!sessions.containsKey(id)) {
                return;
            }
            if (context.getHost().rowStore().isBacklogged()) {
                context.getScheduler().schedule(timeoutMicros, this::requestNextChunk);
                return;
            }
            isAwaitingChunk = true;
            deadlineMicros = context.createDeadlineMicros();
            timer.cancel();
            repeatRequest();
        }

        void storeChunk(CatchUpChunk chunk) {
            timer.cancel();
            isAwaitingChunk = false;
            if (chunkIndex > 0 && chunk.copyId() != copyId) {
                abort();
            }
            if (!shouldContinue()) {
                return;
            }
            watermarks.adopt(range, chunk.watermark());
            copyId = chunk.copyId();
            chunkIndex++;
            long byteCount = Write.countBytes(chunk.rows());
            context.getObserver().onEvent(Event.SNAPSHOT_BYTES, Math.toIntExact(byteCount));
            long dueMicros =
                    context.getNowMicros() + throttle.reserve(byteCount, loadMonitor.getLoad(), context.getNowMicros());
            keepSourceAlive();
            writer.store(chunk, () -> {
                if (chunk.isLast()) {
                    finish(chunk);
                } else {
                    context.getScheduler()
                            .schedule(
                                    Math.max(0, dueMicros - context.getNowMicros()),
                                    () -> context.getOutbox().runAfterSync(this::requestNextChunk));
                }
            });
        }

        void abort() {
            timer.cancel();
            writer.discardFile();
            sessions.remove(id);
            attempts.nextMicros =
                    context.getNowMicros() + context.getPeers().getBackoffMicros(timeoutMicros, attempts.count);
        }

        /** Whether the session is running. It ends here if its range has been dropped or forced. */
        private boolean shouldContinue() {
            if (sessions.containsKey(id)
                    && (range.isDropped() || lossEpoch != context.getRing().getLossEpoch(range.getIndex()))) {
                abort();
            }
            return sessions.containsKey(id);
        }

        /** Repeats the last request while the disk or the throttle delays the next, or the source would end the session. */
        private void keepSourceAlive() {
            timer = context.getScheduler().schedule(context.getSettings().requestTimeoutMicros(), () -> {
                sendRequest(chunkIndex - 1);
                keepSourceAlive();
            });
        }

        private void repeatRequest() {
            if (context.getNowMicros() >= deadlineMicros) {
                abort();
                return;
            }
            sendRequest(chunkIndex);
            context.getPeers().check(sourceNodeId);
            timer = context.getScheduler()
                    .schedule(context.getPeers().getBackoffMicros(timeoutMicros, 10), this::repeatRequest);
        }

        private void sendRequest(int index) {
            int epoch = context.getRing().getPlacementEpoch(range.getIndex());
            context.getOutbox()
                    .send(
                            sourceNodeId,
                            new CatchUpRequest(
                                    range.getIndex(), epoch, id, index, fromMicros, requiredMicros, exceptions));
        }

        private void finish(CatchUpChunk chunk) {
            timer.cancel();
            sessions.remove(id);
            attemptsByRange.remove(range.getIndex());
            context.count(chunk.isSnapshot() ? Event.CATCH_UP_FROM_SNAPSHOT : Event.CATCH_UP_FROM_JOURNAL);
            learner.markComplete(range, chunk.complete(), chunk.drainedEpoch());
            watermarks.reportToAll(range);
            context.getOutbox().runAfterSync(CatchUp.this::startSessions);
        }
    }
}

package io.rondo.protocol.catchup;

import io.rondo.protocol.barrier.Watermarks;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Network;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.CatchUpRefusal;
import io.rondo.protocol.replica.Learner;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** Starts and ends the sessions that copy the ranges which are not current, a few at a time. */
public final class CatchUp {
    private static final int MAX_SESSIONS = 8;

    private final Context context;
    final Watermarks watermarks;
    final LoadMonitor loadMonitor;

    private final ReplicaState state;
    private final Learner learner;
    private final Long2ObjectMap<CopySession> sessions = new Long2ObjectOpenHashMap<>();
    private final Int2ObjectMap<RangeCopy> copiesByRange = new Int2ObjectOpenHashMap<>();
    private final SlowStart slowStart;

    public CatchUp(Context context, ReplicaState state, Learner learner, Watermarks watermarks) {
        this.context = context;
        this.state = state;
        this.learner = learner;
        this.watermarks = watermarks;
        this.loadMonitor = new LoadMonitor(context, state);
        this.slowStart = new SlowStart(context.getSettings().barrierIntervalMicros());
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
                RangeCopy copy =
                        copiesByRange.computeIfAbsent(range.getIndex(), _ -> new RangeCopy(context, state, range));
                if (nowMicros >= copy.nextAttemptMicros && (copy.attemptCount > 0 || admit(range, heldCount))) {
                    startSession(copy);
                }
            }
        }
        return isNeeded;
    }

    public void onChunk(CatchUpChunk chunk) {
        CopySession session = sessions.get(chunk.sessionId());
        if (session != null) {
            session.onChunk(chunk);
        }
    }

    public void onRefusal(CatchUpRefusal refusal) {
        CopySession session = sessions.get(refusal.sessionId());
        if (session != null) {
            session.onRefusal();
        }
    }

    /** Ends the copies of the ranges that have been dropped or forced. */
    public void onTopologyChange() {
        sessions.values().stream()
                .filter(session -> !session.copy.isValid())
                .toList()
                .forEach(this::abortSession);
        copiesByRange.values().stream().filter(copy -> !copy.isValid()).forEach(RangeCopy::discardProgress);
        copiesByRange.values().removeIf(copy -> !copy.isValid());
    }

    void abortSession(CopySession session) {
        session.stop();
        sessions.remove(session.getId());
        session.copy.nextAttemptMicros = context.getNowMicros()
                + context.getPeers().getBackoffMicros(session.getTimeoutMicros(), session.copy.attemptCount);
    }

    void finishSession(CopySession session, CatchUpChunk lastChunk) {
        RangeState range = session.copy.range;
        session.stop();
        sessions.remove(session.getId());
        copiesByRange.remove(range.getIndex());
        context.count(range.hasRows() ? Event.CATCH_UP_FROM_JOURNAL : Event.CATCH_UP_FROM_SNAPSHOT);
        learner.markComplete(range, lastChunk.complete(), lastChunk.drainedEpoch());
        watermarks.reportToAll(range);
        context.getOutbox().runAfterSync(this::startSessions);
    }

    /** Only the first attempt on a range that adds load waits. A range on which this engine already votes never does. */
    private boolean admit(RangeState range, int heldCount) {
        if (range.hasRows()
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

    private void startSession(RangeCopy copy) {
        int[] sources = context.getRing().getBarrierShards(copy.range.getIndex()).voters().stream()
                .filter(this::isReachable)
                .toArray();
        if (sources.length > 0) {
            int rotation = copy.range.getIndex() / context.getHost().loopCount() + copy.attemptCount++;
            CopySession session = new CopySession(context, this, copy, sources[rotation % sources.length]);
            copy.nextAttemptMicros = Long.MAX_VALUE;
            sessions.put(session.getId(), session);
            session.requestNextChunk();
        }
    }

    /** A session needs the peer's version, so this connects to a peer whose version is unknown. */
    private boolean isReachable(int nodeId) {
        if (nodeId == context.getNodeId()) {
            return false;
        }
        context.getPeers().check(nodeId);
        return !context.getPeers().isSuspected(nodeId)
                && context.getHost().network().getMessageVersion(nodeId) != Network.UNKNOWN_VERSION;
    }
}

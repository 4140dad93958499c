package io.rondo.protocol.catchup;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.message.CopyPriority;
import io.rondo.protocol.message.RowDigests;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Pulls the chunks of a {@link RangeCopy} from one source, each once the last is stored. Only rows wait for the streaming rate. */
final class CopySession {
    /** While rows wait, outcomes are requested this often in a barrier interval. */
    private static final int POLLS_PER_BARRIER_INTERVAL = 2;

    final RangeCopy copy;

    private final CatchUp owner;
    private final Context context;
    private final int sourceNodeId;
    private final boolean canSourceCompare;
    private CatchUpRequest request;
    private @Nullable RowDigests digests;
    private Scheduler.Timer timer = Scheduler.Timer.NONE;
    private long deadlineMicros;
    private long rowsDueMicros;
    private long copyId;
    private int chunkIndex;
    private boolean isAwaitingChunk;
    private boolean hasMoreOutcomes;

    CopySession(Context context, CatchUp owner, RangeCopy copy, int sourceNodeId) {
        this.owner = owner;
        this.context = context;
        this.copy = copy;
        this.sourceNodeId = sourceNodeId;
        this.canSourceCompare =
                context.getHost().network().getMessageVersion(sourceNodeId) >= CatchUpRequest.ROW_REQUEST_VERSION;
        this.request = copy.prepareSession(canSourceCompare);
    }

    long getId() {
        return request.sessionId();
    }

    void requestNextChunk() {
        if (!copy.isValid()) {
            return;
        }
        RowCursor cursor = copy.findUnfinishedCursor();
        boolean isThrottled = (cursor != null || !canSourceCompare) && getPriority() != CopyPriority.URGENT;
        long waitMicros = isThrottled ? rowsDueMicros - context.getNowMicros() : 0;
        long pollMicros =
                hasMoreOutcomes ? 0 : context.getSettings().barrierIntervalMicros() / POLLS_PER_BARRIER_INTERVAL;
        if (context.getHost().rowStore().isBacklogged()) {
            context.getScheduler().schedule(context.getSettings().minRetryMicros(), this::requestNextChunk);
        } else if (canSourceCompare && waitMicros > pollMicros) {
            context.getScheduler().schedule(pollMicros, () -> sendRequest(null));
        } else if (waitMicros > 0) {
            context.getScheduler().schedule(waitMicros, this::requestNextChunk);
        } else if (cursor != null && !cursor.isLoaded()) {
            cursor.loadRows(this::requestNextChunk);
        } else {
            sendRequest(cursor == null ? null : cursor.createDigests());
        }
    }

    void onChunk(CatchUpChunk chunk) {
        if (!isAwaitingChunk || chunk.chunkIndex() != chunkIndex) {
            return;
        }
        if (chunkIndex > 0 && chunk.copyId() != copyId) {
            owner.abortSession(this);
            return;
        }
        stop();
        copyId = chunk.copyId();
        chunkIndex++;
        owner.watermarks.adopt(copy.range, chunk.watermark());
        RowCursor.Changes changes = copy.advance(chunk, digests);
        reserveRate(chunk, changes);
        keepSourceAlive();
        copy.writer.store(chunk, changes, () -> {
            if (chunk.isLast()) {
                owner.finishSession(this, chunk);
            } else {
                context.getOutbox().runAfterSync(this::requestNextChunk);
            }
        });
    }

    /** A session never ends while it stores a chunk, because the next one shares the writer. */
    void onRefusal() {
        if (isAwaitingChunk) {
            owner.abortSession(this);
        }
    }

    void stop() {
        timer.cancel();
        isAwaitingChunk = false;
    }

    long getTimeoutMicros() {
        return context.getPeers().getTimeoutMicros(context.getRing().getBarrierShards(copy.range.getIndex()));
    }

    private void reserveRate(CatchUpChunk chunk, RowCursor.Changes changes) {
        CatchUpChunk.Status status = chunk.status();
        long nowMicros = context.getNowMicros();
        long copiedBytes = Write.countBytes(chunk.rows());
        long cost = owner.loadMonitor.getLoad().getCost(copiedBytes, changes.comparedBytes());
        long delayMicros = context.getHost().streamingBudget().inbound().reserve(cost, getPriority(), nowMicros);
        rowsDueMicros =
                Math.max(rowsDueMicros, nowMicros + Math.max(delayMicros, status == null ? 0 : status.delayMicros()));
        hasMoreOutcomes = status != null && status.hasMoreOutcomes();
        context.getObserver().onEvent(Event.SNAPSHOT_BYTES, Math.toIntExact(copiedBytes));
        context.getObserver().onEvent(Event.SNAPSHOT_COMPARED_BYTES, Math.toIntExact(changes.comparedBytes()));
    }

    private CopyPriority getPriority() {
        Shards shards = context.getRing().getShards(copy.range.getIndex());
        int otherLiveMask = context.getPeers().getLiveMask(shards) & ~shards.getBit(context.getNodeId());
        if (otherLiveMask == shards.getFullMask()) {
            return CopyPriority.MOVE;
        }
        return shards.hasMajority(otherLiveMask) ? CopyPriority.REPAIR : CopyPriority.URGENT;
    }

    private void sendRequest(@Nullable RowDigests nextDigests) {
        digests = nextDigests;
        request = new CatchUpRequest(
                request.range(),
                context.getRing().getPlacementEpoch(request.range()),
                request.sessionId(),
                chunkIndex,
                request.fromMicros(),
                request.requiredMicros(),
                request.exceptions(),
                canSourceCompare
                        ? new CatchUpRequest.RowRequest(getPriority(), copy.findUnfinishedCursor() != null, digests)
                        : null);
        isAwaitingChunk = true;
        deadlineMicros = context.createDeadlineMicros();
        timer.cancel();
        repeatRequest();
    }

    private void repeatRequest() {
        if (!copy.isValid()) {
            return;
        }
        context.getOutbox().send(sourceNodeId, request);
        context.getRing().getShards(request.range()).voters().stream().forEach(context.getPeers()::check);
        timer = context.getScheduler()
                .schedule(context.getPeers().getBackoffMicros(getTimeoutMicros(), 10), this::onTimeout);
    }

    /** A source that cannot resume gets the whole request timeout, because the next one would start over. */
    private void onTimeout() {
        if (context.getNowMicros() >= deadlineMicros
                || (canSourceCompare && context.getPeers().isSuspected(sourceNodeId))) {
            owner.abortSession(this);
        } else {
            repeatRequest();
        }
    }

    /** Repeats the last request while the disk delays the next, or the source would end the session. */
    private void keepSourceAlive() {
        timer = context.getScheduler().schedule(context.getSettings().requestTimeoutMicros(), () -> {
            context.getOutbox().send(sourceNodeId, request);
            keepSourceAlive();
        });
    }
}

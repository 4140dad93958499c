package io.rondo.protocol.barrier;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.BarrierResult;
import io.rondo.protocol.replica.Learner;
import io.rondo.protocol.replica.Waits;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.state.Entry;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.TxnRef;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a replica complete up to a barrier once it has resolved every transaction that the barrier lists. */
public final class Completion {
    /** The oldest unfinished barrier, which newer ones must not starve, and the newest. */
    private static final class Backlog {
        final RangeState range;
        final BarrierResult oldest;
        List<TxnRef> unresolved;

        @Nullable
        BarrierResult newest;

        Backlog(RangeState range, BarrierResult oldest, List<TxnRef> unresolved) {
            this.range = range;
            this.oldest = oldest;
            this.unresolved = unresolved;
        }
    }

    private final Context context;
    private final ReplicaState state;
    private final Learner learner;
    private final Watermarks watermarks;
    private final Waits.Unblocker unblocker;
    private final Int2ObjectMap<Backlog> backlogs = new Int2ObjectLinkedOpenHashMap<>();

    public Completion(
            Context context, ReplicaState state, Learner learner, Watermarks watermarks, Waits.Unblocker unblocker) {
        this.context = context;
        this.state = state;
        this.learner = learner;
        this.watermarks = watermarks;
        this.unblocker = unblocker;
    }

    public void onResult(RangeState range, BarrierResult result) {
        watermarks.adopt(range, result.watermarkMicros());
        if (!isServing(range)) {
            return;
        }
        List<TxnRef> unresolved = findUnresolved(range, result.witnessed());
        Backlog backlog = backlogs.get(range.getIndex());
        if (unresolved.isEmpty()) {
            complete(range, result);
        } else if (backlog == null) {
            backlogs.put(range.getIndex(), new Backlog(range, result, unresolved));
        } else {
            backlog.newest = result;
        }
    }

    /** Examines the unfinished barriers again, and returns whether any remain. */
    public boolean retry() {
        for (Backlog backlog : List.copyOf(backlogs.values())) {
            RangeState range = backlog.range;
            backlog.unresolved = findUnresolved(range, backlog.unresolved);
            if (isServing(range) && !backlog.unresolved.isEmpty()) {
                backlog.unresolved.forEach(ref -> unblocker.resolveTransaction(ref.id(), ref.token()));
                continue;
            }
            backlogs.remove(range.getIndex());
            if (isServing(range)) {
                complete(range, backlog.oldest);
                if (backlog.newest != null) {
                    onResult(range, backlog.newest);
                }
            }
        }
        return !backlogs.isEmpty();
    }

    private boolean isServing(RangeState range) {
        return range.isCurrent()
                && context.getRing().getShards(range.getIndex()).voters().contains(context.getNodeId());
    }

    private List<TxnRef> findUnresolved(RangeState range, List<TxnRef> refs) {
        List<TxnRef> unresolved = new ArrayList<>(0);
        for (TxnRef ref : refs) {
            if (!range.isSettled(ref.id()) && !isResolved(ref)) {
                unresolved.add(ref);
            }
        }
        return unresolved;
    }

    private boolean isResolved(TxnRef ref) {
        Entry entry = state.findEntry(ref.id(), ref.token());
        return entry != null
                && (entry.getTxn().isInvalid()
                        || (entry.isApplied() && entry.getTxn().getUnreplicatedOutcome() == null));
    }

    private void complete(RangeState range, BarrierResult result) {
        context.count(result.drainedEpoch() > range.getDrainedEpoch() ? Event.EPOCH_DRAINED : Event.BARRIER_COMPLETED);
        learner.markComplete(range, result.micros(), result.drainedEpoch());
        watermarks.reportToAll(range);
    }
}

package io.rondo.protocol.coordinator;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.replica.MemoryGuard;
import io.rondo.protocol.replica.StorageGuard;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.runtime.LoadShedder;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenState;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Admits client commands, puts each into the {@link CommandQueue} of its first token, and knows when one may start. */
public final class Batcher {

    /** Commands wait while a token has this many overdue transactions, whose backlog they could only lengthen. */
    private static final int MAX_OVERDUE_TXNS = 4;

    final Context context;
    final Coordinator coordinator;
    final TokenClaims claims = new TokenClaims();
    final ByteWindow byteWindow;
    private final ReplicaState state;
    private final LoadShedder shedder;
    private final MemoryGuard memoryGuard;
    private final Long2ObjectMap<CommandQueue> singleTokenQueues = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<CommandQueue> multiTokenQueues = new Long2ObjectOpenHashMap<>();
    private long createdQueueCount;
    private int requestCount;

    public Batcher(Context context, ReplicaState state, Coordinator coordinator) {
        this.context = context;
        this.state = state;
        this.coordinator = coordinator;
        this.shedder = new LoadShedder(context);
        this.memoryGuard = new MemoryGuard(context, state);
        this.byteWindow = new ByteWindow(context);
    }

    public void submit(Command command, Callback<byte[]> callback) {
        long token = command.getTokens()[0];
        boolean isMultiToken = command.getTokens().length > 1;
        CommandQueue queue = getQueues(isMultiToken).get(token);
        // A hot token may fill only part of the capacity, which leaves room for the others.
        int usedCount = requestCount + (queue == null ? 0 : queue.getWaitingCount() / 3);
        if (usedCount >= context.getSettings().maxRequests()
                || (queue == null && shedder.shouldRefuse(token, singleTokenQueues.size() + multiTokenQueues.size()))
                || coordinator.isFull(token)
                || StorageGuard.isBacklogged(context.getHost().journal())) {
            context.fail(callback, Failure.OVERLOADED);
            return;
        }
        if (queue == null) {
            queue = new CommandQueue(this, token, isMultiToken, ++createdQueueCount);
            getQueues(isMultiToken).put(token, queue);
        }
        requestCount++;
        queue.add(new Request(command, callback, context.getNowMicros()));
    }

    public boolean isContended(long[] tokens) {
        CommandQueue claimant = claims.findOldestQueue(tokens);
        return claimant != null && claimant.isContended();
    }

    void removeQueue(CommandQueue queue) {
        getQueues(queue.isMultiToken).remove(queue.token, queue);
    }

    void succeed(Request request, byte[] result) {
        markAnswered(request);
        request.callback.onSuccess(result);
    }

    void fail(Request request, Failure failure) {
        markAnswered(request);
        context.fail(request.callback, failure);
    }

    boolean hasStalledToken(Command command) {
        // A burst of large writes outruns the row store for a moment. Only a long stall fails the writers.
        if (context.getHost().rowStore().isBacklogged()) {
            return true;
        }
        for (long token : command.getTokens()) {
            TokenState tokenState = state.findToken(token);
            if (coordinator.isBlocked(token, command.getTokens().length > 1)
                    || coordinator.isFull(token)
                    || memoryGuard.isFull(token)
                    || shedder.shouldHold(token, getShards(token))
                    || (tokenState != null
                            && tokenState.getRange().isCurrent()
                            && tokenState.countOverdue() >= MAX_OVERDUE_TXNS)
                    || context.getResumeGuard().isHolding(token)) {
                return true;
            }
        }
        return false;
    }

    /** The shards of a token of {@code command} whose majority is suspected, if there is one. */
    @Nullable
    Shards findSuspectedShards(Command command) {
        for (long token : command.getTokens()) {
            Shards shards = getShards(token);
            if (!shards.hasMajority(context.getPeers().getLiveMask(shards))) {
                return shards;
            }
        }
        return null;
    }

    Shards getShards(long token) {
        return context.getRing().getShards(context.getRing().getRange(token));
    }

    private Long2ObjectMap<CommandQueue> getQueues(boolean isMultiToken) {
        return isMultiToken ? multiTokenQueues : singleTokenQueues;
    }

    private void markAnswered(Request request) {
        request.isAnswered = true;
        requestCount--;
        byteWindow.release(request);
    }
}

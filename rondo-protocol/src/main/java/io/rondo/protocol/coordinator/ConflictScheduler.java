package io.rondo.protocol.coordinator;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.ring.Shards;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a multi-token command runs alone or joins a batch. Transactions that share a token execute one after another. Single
 * commands form many short chains, which advance in parallel. The batches of a queue form one chain, and that pays only if a batch has
 * several commands on the same token. See journal/homes.md.
 *
 * <p>A window limits the single commands to the number that keeps the peers busy, because their conflicts grow with the square of that
 * number. Each replica set in use may take an equal share even of a full window, because the commands of a slow one would fill it.
 */
final class ConflictScheduler {
    private static final int MIN_WINDOW_CAPACITY = 128;

    /** The window allows one command in this time, which is more than an event loop can process. */
    private static final long MICROS_PER_COMMAND = 40;

    /** A command that shares a token with another in the window takes so many slots. The window thus shrinks as conflicts increase. */
    private static final int SLOTS_PER_CONFLICT = 16;

    /** The commands whose slowest replica set is the same. */
    private static final class Share {
        final ArrayDeque<Request> backlog = new ArrayDeque<>(1);
        int usedSlotCount;
    }

    private final Batcher batcher;
    private final Long2ObjectMap<CommandQueue> queuesByHomeToken = new Long2ObjectOpenHashMap<>();
    private final Map<Shards, Share> shares = new HashMap<>();
    private final Long2IntOpenHashMap runningCountsByToken = new Long2IntOpenHashMap();
    private int usedSlotCount;
    private int unansweredCount;

    ConflictScheduler(Batcher batcher) {
        this.batcher = batcher;
    }

    int getUnansweredCount() {
        return unansweredCount;
    }

    /** Counts {@code request} until {@link #onAnswered}. */
    void onAccepted(Request request) {
        unansweredCount++;
        batcher.detector.addRequest(request);
    }

    void onAnswered(Request request) {
        unansweredCount--;
        batcher.detector.removeRequest(request);
        request.windowLease.runIfScheduled();
    }

    /** Examines {@code request} after the inputs of this iteration, so that the first commands of a burst know of the last. */
    void addRequest(Request request) {
        batcher.scheduler.defer(() -> {
            request.windowLease.runIfScheduled();
            if (isContended(request)) {
                batchRequest(request);
                return;
            }
            Shards shards = findSlowestShards(request.command.getTokens());
            Share share = shares.computeIfAbsent(shards, _ -> new Share());
            if (request.hasWaited) {
                startAlone(request, share, shards); // It would otherwise lose its turn for a credit.
            } else {
                share.backlog.add(request);
                advanceBacklog(shards);
            }
        });
    }

    /** Handles the success of a batch of {@code homeToken}, whose replicas may have reported further contended tokens. */
    void onBatchServed(List<Request> batch, long homeToken) {
        long roundTripMicros = batcher.roundTrips.getSteadyRoundTripMicros(batcher.getShards(homeToken));
        for (Request request : batch) {
            batcher.contendedTokens.renewMembers(request.command.getTokens(), roundTripMicros);
            linkAndPublish(request);
        }
    }

    void removeQueue(long homeToken, CommandQueue queue) {
        queuesByHomeToken.remove(homeToken, queue);
    }

    /** Returns whether a single command may be proposed again alone. */
    boolean prepareRetry(Request request) {
        request.mayYield = mayYield(request, findSlowestShards(request.command.getTokens()));
        return !isContended(request);
    }

    /** Whether {@code request} should leave the queue of {@code homeToken}. */
    boolean hasOtherHome(Request request, long homeToken) {
        long currentToken = findHomeToken(request);
        return currentToken != homeToken && currentToken != Request.NO_HOME_TOKEN;
    }

    private boolean isContended(Request request) {
        return request.senderHomeToken != Request.NO_HOME_TOKEN
                || batcher.contendedTokens.containsAny(request.command.getTokens());
    }

    private Shards findSlowestShards(long[] tokens) {
        Shards slowestShards = batcher.getShards(tokens[0]);
        long maxTimeoutMicros = 0;
        for (long token : tokens) {
            Shards shards = batcher.getShards(token);
            long timeoutMicros = batcher.roundTrips.getTimeoutMicros(shards);
            if (timeoutMicros > maxTimeoutMicros) {
                slowestShards = shards;
                maxTimeoutMicros = timeoutMicros;
            }
        }
        return slowestShards;
    }

    private void advanceBacklog(Shards shards) {
        Share share = shares.get(shards);
        while (share != null && !share.backlog.isEmpty()) {
            if (batcher.scheduler.getNowMicros() >= share.backlog.element().deadlineMicros) {
                share.backlog.remove().refuse();
            } else if (isContended(share.backlog.element())) {
                batchRequest(share.backlog.remove());
            } else if (hasRoom(share, shards)) {
                startAlone(share.backlog.remove(), share, shards);
            } else {
                return;
            }
        }
        if (share != null && share.usedSlotCount == 0) {
            shares.remove(shards);
        }
    }

    /** The capacity follows the lowest round trip, because a current one would grow with the queue that the window limits. */
    private boolean hasRoom(Share share, Shards shards) {
        if (usedSlotCount < MIN_WINDOW_CAPACITY) {
            return true;
        }
        long capacity = Math.max(
                MIN_WINDOW_CAPACITY, batcher.roundTrips.getMinMajorityRoundTripMicros(shards) / MICROS_PER_COMMAND);
        return usedSlotCount < capacity || (long) share.usedSlotCount * shares.size() < capacity;
    }

    /** A command that is overdue may be stuck, and leaves the window. */
    private void startAlone(Request request, Share share, Shards shards) {
        int slotCount = addRunningCounts(request, 1) ? SLOTS_PER_CONFLICT : 1;
        usedSlotCount += slotCount;
        share.usedSlotCount += slotCount;
        request.mayYield = mayYield(request, shards);
        request.windowLease = batcher.scheduler.schedule(batcher.getLongWaitMicros(shards), () -> {
            addRunningCounts(request, -1);
            usedSlotCount -= slotCount;
            share.usedSlotCount -= slotCount;
            batcher.scheduler.defer(() -> advanceBacklog(shards));
        });
        new CommandQueue(batcher, 0, CommandQueue.Kind.SINGLE_COMMAND).addRequest(request);
    }

    /** Returns whether the count of a token of {@code request} was above 0. */
    private boolean addRunningCounts(Request request, int difference) {
        boolean wasRunning = false;
        for (long token : request.command.getTokens()) {
            wasRunning |= runningCountsByToken.addTo(token, difference) > 0;
            runningCountsByToken.remove(token, 0);
        }
        return wasRunning;
    }

    /** The refusal, the invalidation and the forwarding take about three round trips, and a timeout is about two. */
    private boolean mayYield(Request request, Shards shards) {
        return batcher.ring.getFeatureLevel().supportsRelease08()
                && batcher.scheduler.getNowMicros() + 3 * batcher.roundTrips.getTimeoutMicros(shards) / 2
                        < request.deadlineMicros;
    }

    /** A forwarded command brings its sender's hints, so it cannot circulate. Without hints, it moves on only to a lower token. */
    private long findHomeToken(Request request) {
        long homeToken = batcher.contendedTokens.findHomeToken(request.command.getTokens());
        return homeToken != Request.NO_HOME_TOKEN
                        && batcher.ring.getFeatureLevel().supportsRelease08()
                ? homeToken
                : Math.min(homeToken, request.senderHomeToken);
    }

    private void linkAndPublish(Request request) {
        batcher.contendedTokens.linkTokens(request.command.getTokens());
        batcher.hintSender.publishHints(batcher.contendedTokens.selectUnpublished(request.command.getTokens()));
    }

    private void batchRequest(Request request) {
        if (request.mayYield && request.isRetry) {
            batcher.observer.countEvent(Event.COMMAND_YIELDED);
        }
        request.mayYield = false;
        batcher.contendedTokens.linkTokens(request.command.getTokens());
        long homeToken = findHomeToken(request);
        if (homeToken == request.senderHomeToken || !batcher.getForwarder().tryForward(request, homeToken)) {
            linkAndPublish(request);
            batcher.observer.countEvent(Event.COMMAND_BATCHED);
            queuesByHomeToken
                    .computeIfAbsent(
                            homeToken, _ -> new CommandQueue(batcher, homeToken, CommandQueue.Kind.CONTENDED_GROUP))
                    .addRequest(request);
        }
    }
}

package io.rondo.protocol.coordinator;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.ring.Shards;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Decides whether a multi-token command runs alone or joins a batch. Transactions that share a token execute one after another. Single
 * commands form many short chains, which advance in parallel. The batches of a queue form one chain, and that pays only if a batch has
 * several commands on the same token. See journal/preferred-coordinators.md.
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
    private final ContentionDetector detector;
    private final Long2ObjectMap<CommandQueue> queuesByHomeToken = new Long2ObjectOpenHashMap<>();
    private final Map<Shards, Share> shares = new HashMap<>();
    private final Long2IntOpenHashMap runningCountsByToken = new Long2IntOpenHashMap();
    private int usedSlotCount;
    private int unansweredCount;

    ConflictScheduler(Batcher batcher) {
        this.batcher = batcher;
        this.detector = new ContentionDetector(batcher.contendedTokens);
    }

    int getUnansweredCount() {
        return unansweredCount;
    }

    /** Counts {@code request} until {@link #onAnswered}. */
    void onAccepted(Request request) {
        unansweredCount++;
        detector.addRequest(request);
    }

    void onAnswered(Request request) {
        unansweredCount--;
        detector.removeRequest(request);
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

    void removeQueue(long homeToken, CommandQueue queue) {
        queuesByHomeToken.remove(homeToken, queue);
    }

    /**
     * Returns whether a single command should be invalidated and batched, because the {@code votes} of its first attempt show a chain
     * that would take too long. Each link takes at least the {@code elapsedMicros} of a vote, and a committed one cannot be withdrawn.
     */
    boolean shouldYield(Request request, long[] tokens, VoteCount votes, long elapsedMicros) {
        long maxLength = Math.max(1, batcher.settings.limits().maxChainMicros() / Math.max(1, elapsedMicros));
        if (votes.holdsOnEveryToken(index -> votes.countConflicts(index) <= maxLength)) {
            return false;
        }
        request.mayYield = false;
        // The invalidation and the forwarding take about three round trips, and a timeout is about two.
        long retryMicros = 3 * batcher.roundTrips.getTimeoutMicros(findSlowestShards(tokens)) / 2;
        if (batcher.scheduler.getNowMicros() + retryMicros >= request.deadlineMicros) {
            return false;
        }
        batcher.observer.countEvent(Event.COMMAND_YIELDED);
        batcher.contendedTokens.markGroup(
                IntStream.range(0, tokens.length)
                        .filter(index -> votes.countConflicts(index) > 0)
                        .mapToLong(index -> tokens[index])
                        .toArray(),
                Request.NO_HOME_TOKEN);
        return true;
    }

    /** Detects a chain of committed transactions, which votes do not list. */
    void onExecutedAlone(long[] tokens, long commitMicros, long waitMicros) {
        if (waitMicros >= ContentionDetector.CHAIN_LENGTH * commitMicros
                && waitMicros >= batcher.roundTrips.getTimeoutMicros(findSlowestShards(tokens))) {
            LongStream.of(tokens).forEach(batcher.contendedTokens::markToken);
        }
    }

    boolean isContended(Request request) {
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
        request.mayYield = !request.isRetry;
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

    /** A command is forwarded again only to a lower home token, so it cannot circulate. */
    private void batchRequest(Request request) {
        request.mayYield = false;
        long homeToken = batcher.contendedTokens.mergeGroups(request.command.getTokens(), request.senderHomeToken);
        if (homeToken >= request.senderHomeToken || !batcher.getForwarder().tryForward(request, homeToken)) {
            batcher.observer.countEvent(Event.COMMAND_BATCHED);
            queuesByHomeToken
                    .computeIfAbsent(
                            homeToken, _ -> new CommandQueue(batcher, homeToken, CommandQueue.Kind.CONTENDED_GROUP))
                    .addRequest(request);
        }
    }
}

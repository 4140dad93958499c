package io.rondo.protocol.coordinator;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.Limits;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Decides whether a multi-token command runs alone, waits for another, or joins a batch. Transactions that share a token execute one
 * after another. Single commands form many short chains, which advance in parallel. The batches of a queue form one chain,
 * and that pays only if a batch has several commands on the same token. See journal/admission.md.
 */
final class ConflictScheduler {
    /** A command is batched if this many others precede it on one token. */
    private static final int BATCHED_CHAIN_LENGTH = 4;

    /** The commands in one sample of {@link #meanRepeatCount}, which is about one batch. */
    private static final int SAMPLE_COMMAND_COUNT = 64;

    /** The repetitions in a sample of pairs among 170 tokens. With more tokens, single commands are faster. */
    private static final int DENSE_REPEAT_COUNT = 40;

    private static final int DENSE_TOKEN_COUNT = 170;

    /** The repetitions in a sample of pairs among 470 tokens. */
    private static final int SPARSE_REPEAT_COUNT = 16;

    /** A backlog of this many commands is a burst. */
    private static final int BURST_COMMAND_COUNT = 32;

    private static final int SMOOTHED_SAMPLE_COUNT = 8;

    /** A command may start before an older one whose replica set has more than this multiple of its timeout. */
    private static final int OVERTAKING_TIMEOUT_RATIO = 2;

    /** @param requests oldest first, and never empty */
    private record Backlog(Shards shards, ArrayDeque<Request> requests) {
        static final Comparator<Backlog> ARRIVAL_ORDER =
                Comparator.comparingLong(backlog -> backlog.requests().element().arrivalMicros);
    }

    /** @param timer batches the command if it is still blocked */
    private record BlockedCommand(Shards shards, Scheduler.Timer timer) {}

    private final Batcher batcher;
    private final Limits limits;
    private final Scheduler scheduler;
    private final BatchQueues batchQueues;
    private final CommandWindow window;

    /**
     * The commands that have not been examined, because {@code maxBlockedCommands} others are blocked or {@link #window} is full, by their
     * slowest replica set.
     */
    private final Map<Shards, Backlog> backlogs = new LinkedHashMap<>();

    /** The commands that wait for a claim to end. */
    private final Map<Request, BlockedCommand> blocked = new LinkedHashMap<>();

    /** The tokens of the commands that run alone. */
    private final LongSet singleClaims = new LongOpenHashSet();

    private final LongSet sampledTokens = new LongOpenHashSet();
    private int sampledCommandCount;

    /** How many tokens of a sample were repetitions of an earlier one. */
    private double meanRepeatCount;

    /** One request timeout after the last burst. */
    private long burstEndMicros;

    private int backlogCommandCount;
    private int extendedClaimCount;
    private boolean isAdvanceScheduled;

    ConflictScheduler(Batcher batcher) {
        this.batcher = batcher;
        this.limits = batcher.settings.limits();
        this.scheduler = batcher.scheduler;
        this.batchQueues = new BatchQueues(batcher);
        this.window = new CommandWindow(batcher, this::examineBacklogs);
    }

    int getWaitingCount() {
        return backlogCommandCount + batchQueues.getWaitingCount();
    }

    /** Whether a command on {@code tokens} would join a chain of batches. */
    boolean isContended(long[] tokens) {
        return (isDense() || extendedClaimCount > 0) && shouldBatch(tokens);
    }

    void addRequest(Request request) {
        sampleTokens(request.command.getTokens());
        if (shouldBatch(request.command.getTokens())) {
            batchRequest(request);
        } else {
            Shards shards = findSlowestShards(request.command.getTokens());
            if (!tryDispatchRequest(request, shards, backlogs.isEmpty())) {
                backlogs.computeIfAbsent(shards, _ -> new Backlog(shards, new ArrayDeque<>()))
                        .requests()
                        .add(request);
                if (++backlogCommandCount >= BURST_COMMAND_COUNT) {
                    burstEndMicros = scheduler.getNowMicros() + batcher.settings.requestTimeoutMicros();
                }
                scheduleAdvance();
            }
        }
    }

    /** Called when {@code request} leaves {@code queue}. */
    void releaseClaims(Request request, CommandQueue queue) {
        if (batchQueues.containsQueue(queue)) {
            batchQueues.releaseClaims(request.command.getTokens());
        } else {
            window.removeRequest(request);
            for (long token : request.command.getTokens()) {
                singleClaims.remove(token);
            }
        }
        if (!(blocked.isEmpty() && backlogs.isEmpty())) {
            scheduleAdvance();
        }
    }

    /** Keeps batching the commands on {@code tokens} if the chain probably continues through other coordinators. */
    void onExecuted(long[] tokens, long waitMicros) {
        if (waitMicros >= limits.longWaitMicros()
                && !isSparseBurst(tokens)
                && (isLightlyLoaded() || waitMicros >= batcher.getLongWaitMicros(getShards(tokens[0])))) {
            extendClaims(tokens, batcher.settings.requestTimeoutMicros());
        } else if (isDense()) {
            extendClaims(tokens, 2 * batcher.settings.minRetryMicros());
        }
    }

    private void extendClaims(long[] tokens, long durationMicros) {
        extendedClaimCount++;
        batchQueues.addClaims(tokens);
        scheduler.schedule(durationMicros, () -> {
            extendedClaimCount--;
            batchQueues.releaseClaims(tokens);
        });
    }

    private Shards getShards(long token) {
        return batcher.ring.getShards(batcher.ring.getRange(token));
    }

    private Shards findSlowestShards(long[] tokens) {
        Shards slowestShards = getShards(tokens[0]);
        long maxTimeoutMicros = 0;
        for (long token : tokens) {
            Shards shards = getShards(token);
            long timeoutMicros = batcher.roundTrips.getTimeoutMicros(shards);
            if (timeoutMicros > maxTimeoutMicros) {
                slowestShards = shards;
                maxTimeoutMicros = timeoutMicros;
            }
        }
        return slowestShards;
    }

    private void scheduleAdvance() {
        if (!isAdvanceScheduled) {
            isAdvanceScheduled = true;
            scheduler.defer(this::startUnblockedRequests);
        }
    }

    /** Takes commands in arrival order. They overtake only those of much slower replica sets, or a burst would starve behind new ones. */
    private void examineBacklogs() {
        Queue<Backlog> candidates = new PriorityQueue<>(Backlog.ARRIVAL_ORDER);
        candidates.addAll(backlogs.values());
        long minStoppedTimeoutMicros = Long.MAX_VALUE;
        while (!candidates.isEmpty()) {
            Backlog backlog = candidates.remove();
            long timeoutMicros = batcher.roundTrips.getTimeoutMicros(backlog.shards());
            boolean mayStart = timeoutMicros < minStoppedTimeoutMicros / OVERTAKING_TIMEOUT_RATIO;
            if (!tryDispatchRequest(backlog.requests().element(), backlog.shards(), mayStart)) {
                minStoppedTimeoutMicros = Math.min(minStoppedTimeoutMicros, timeoutMicros);
                continue;
            }
            backlog.requests().remove();
            backlogCommandCount--;
            if (backlog.requests().isEmpty()) {
                backlogs.remove(backlog.shards());
            } else {
                candidates.add(backlog);
            }
        }
    }

    /** Returns whether {@code request} was batched, blocked or started. The last two require {@code mayStart}. */
    private boolean tryDispatchRequest(Request request, Shards shards, boolean mayStart) {
        long[] tokens = request.command.getTokens();
        // The queue refuses a request whose deadline has passed.
        if (scheduler.getNowMicros() >= request.deadlineMicros || shouldBatch(tokens)) {
            batchRequest(request);
        } else if (!mayStart || isBlockedLimitReached(shards) || !window.tryMakeRoom(shards)) {
            return false;
        } else if (isClaimed(tokens)) {
            blockRequest(request, shards);
        } else {
            startAlone(request, shards);
        }
        return true;
    }

    /** The limit stops only the replica sets that have a blocked command. */
    private boolean isBlockedLimitReached(Shards shards) {
        return blocked.size() >= limits.maxBlockedCommands()
                && blocked.values().stream()
                        .anyMatch(command -> command.shards().equals(shards));
    }

    private void blockRequest(Request request, Shards shards) {
        batcher.observer.countEvent(Event.COMMAND_BLOCKED);
        Scheduler.Timer timer = scheduler.schedule(batcher.getLongWaitMicros(shards), () -> {
            blocked.remove(request);
            batchRequest(request);
            examineBacklogs();
        });
        blocked.put(request, new BlockedCommand(shards, timer));
    }

    private void startUnblockedRequests() {
        isAdvanceScheduled = false;
        for (Request request : List.copyOf(blocked.keySet())) {
            if (!isClaimed(request.command.getTokens())) {
                BlockedCommand command = requireNonNull(blocked.remove(request));
                command.timer().cancel();
                startAlone(request, command.shards());
            }
        }
        examineBacklogs();
    }

    private void startAlone(Request request, Shards shards) {
        for (long token : request.command.getTokens()) {
            singleClaims.add(token);
        }
        window.addRequest(request, shards);
        new CommandQueue(batcher, 0, true).addRequest(request);
    }

    private void batchRequest(Request request) {
        batcher.observer.countEvent(Event.COMMAND_BATCHED);
        batchQueues.addRequest(request, findSlowestShards(request.command.getTokens()));
    }

    /** Waiting for a batch would not help, because the next one follows it. */
    private boolean shouldBatch(long[] tokens) {
        if (isSparseBurst(tokens)) {
            return hasLongChain(tokens);
        }
        for (long token : tokens) {
            if (batchQueues.isClaimed(token)
                    || (singleClaims.contains(token)
                            && (isDense() || 1 + countBlocked(token) >= BATCHED_CHAIN_LENGTH))) {
                return true;
            }
        }
        return shouldBatchEarly(tokens);
    }

    /**
     * Whether a recent burst has few conflicts. Each batched command would then claim another token, until the batches had all
     * tokens and formed one chain through all coordinators. That chain is still faster than single commands on long links and slow
     * disks, so those are excluded. See journal/bugs/K9-burst-of-trades.md.
     */
    private boolean isSparseBurst(long[] tokens) {
        return meanRepeatCount < SPARSE_REPEAT_COUNT
                && scheduler.getNowMicros() < burstEndMicros
                && getMinCommitMicros(getShards(tokens[0])) < batcher.settings.minRetryMicros();
    }

    /** The duration of a commit without queueing. */
    private long getMinCommitMicros(Shards shards) {
        return batcher.roundTrips.getMinMajorityRoundTripMicros(shards) + batcher.coordinator.outbox.getMinSyncMicros();
    }

    private boolean hasLongChain(long[] tokens) {
        for (long token : tokens) {
            int claimCount = batchQueues.getClaimCount(token) + (singleClaims.contains(token) ? 1 : 0);
            if (claimCount > 0 && claimCount + countBlocked(token) >= BATCHED_CHAIN_LENGTH) {
                return true;
            }
        }
        return false;
    }

    /**
     * On slow replicas, a chain of single commands outlasts its requests before a long wait reveals it. So under a light load, a
     * command takes an unused queue, where it starts at once and collects the later ones, or is batched at its first conflict.
     */
    private boolean shouldBatchEarly(long[] tokens) {
        return isLightlyLoaded()
                && batcher.roundTrips.getTimeoutMicros(getShards(tokens[0])) >= limits.longWaitMicros()
                && (batchQueues.hasUnusedQueue() || isClaimed(tokens));
    }

    /** With more tokens, or after a burst, waits show a busy cluster, and the batches of all those tokens would form one chain. */
    private boolean isLightlyLoaded() {
        return singleClaims.size() + batchQueues.getClaimedTokenCount() < DENSE_TOKEN_COUNT
                && scheduler.getNowMicros() >= burstEndMicros;
    }

    /** Whether recent commands have so few tokens that most of a batch would repeat a token. */
    private boolean isDense() {
        return meanRepeatCount >= DENSE_REPEAT_COUNT;
    }

    private void sampleTokens(long[] tokens) {
        for (long token : tokens) {
            meanRepeatCount += sampledTokens.add(token) ? 0 : 1.0 / SMOOTHED_SAMPLE_COUNT;
        }
        if (++sampledCommandCount == SAMPLE_COMMAND_COUNT) {
            sampledCommandCount = 0;
            sampledTokens.clear();
            meanRepeatCount -= meanRepeatCount / SMOOTHED_SAMPLE_COUNT;
        }
    }

    private int countBlocked(long token) {
        int count = 0;
        for (Request request : blocked.keySet()) {
            for (long other : request.command.getTokens()) {
                count += other == token ? 1 : 0;
            }
        }
        return count;
    }

    private boolean isClaimed(long[] tokens) {
        for (long token : tokens) {
            if (singleClaims.contains(token) || batchQueues.isClaimed(token)) {
                return true;
            }
        }
        return false;
    }
}

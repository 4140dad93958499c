package io.rondo.protocol.coordinator;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.Limits;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
 * and that pays only if a batch has several commands on the same token. See journal/preferred-coordinators.md.
 */
final class ConflictScheduler {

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
    private final ContendedTokens contendedTokens;
    private final Long2ObjectMap<CommandQueue> queuesByHomeToken = new Long2ObjectOpenHashMap<>();

    private final ContentionDetector detector;
    private final CommandWindow window;

    /** The commands of this iteration. They are examined together, so that the first of a burst know of the last. */
    private final ArrayDeque<Request> arrivals = new ArrayDeque<>();

    /**
     * The commands that have not been examined, because {@code maxBlockedCommands} others are blocked or {@link #window} is full, by their
     * slowest replica set.
     */
    private final Map<Shards, Backlog> backlogs = new LinkedHashMap<>();

    /** The commands that wait for a claim to end. */
    private final Map<Request, BlockedCommand> blocked = new LinkedHashMap<>();

    /** The tokens of the commands that run alone. */
    private final LongSet singleClaims = new LongOpenHashSet();

    private int unansweredCount;
    private boolean isAdvanceScheduled;

    ConflictScheduler(Batcher batcher) {
        this.batcher = batcher;
        this.limits = batcher.settings.limits();
        this.scheduler = batcher.scheduler;
        this.contendedTokens = batcher.contendedTokens;
        this.detector = new ContentionDetector(contendedTokens);
        this.window = new CommandWindow(batcher, this::examineBacklogs);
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
    }

    void addRequest(Request request) {
        arrivals.add(request);
        scheduleAdvance();
    }

    private void examineArrival(Request request) {
        if (request.senderHomeToken != Request.NO_HOME_TOKEN
                || contendedTokens.containsAny(request.command.getTokens())) {
            batchRequest(request);
            return;
        }
        Shards shards = findSlowestShards(request.command.getTokens());
        if (!backlogs.isEmpty() || !tryDispatchRequest(request, shards)) {
            backlogs.computeIfAbsent(shards, _ -> new Backlog(shards, new ArrayDeque<>()))
                    .requests()
                    .add(request);
        }
    }

    void removeQueue(long homeToken, CommandQueue queue) {
        queuesByHomeToken.remove(homeToken, queue);
    }

    /** Called when {@code request}, which was started alone, leaves its queue. */
    void releaseClaims(Request request) {
        window.removeRequest(request);
        for (long token : request.command.getTokens()) {
            singleClaims.remove(token);
        }
        if (!(blocked.isEmpty() && backlogs.isEmpty())) {
            scheduleAdvance();
        }
    }

    /** Detects a chain through other coordinators. Each of its links takes about as long as a commit. */
    void onExecutedAlone(long[] tokens, long commitMicros, long waitMicros) {
        if (waitMicros >= Math.max(batcher.settings.minRetryMicros(), ContentionDetector.CHAIN_LENGTH * commitMicros)) {
            for (long token : tokens) {
                contendedTokens.markToken(token);
            }
        }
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

    private void scheduleAdvance() {
        if (!isAdvanceScheduled) {
            isAdvanceScheduled = true;
            scheduler.defer(this::startUnblockedRequests);
        }
    }

    /** Takes the oldest command of the replica sets that can start one. */
    private void examineBacklogs() {
        Queue<Backlog> candidates = new PriorityQueue<>(Backlog.ARRIVAL_ORDER);
        candidates.addAll(backlogs.values());
        while (!candidates.isEmpty()) {
            Backlog backlog = candidates.remove();
            if (!tryDispatchRequest(backlog.requests().element(), backlog.shards())) {
                continue;
            }
            backlog.requests().remove();

            if (backlog.requests().isEmpty()) {
                backlogs.remove(backlog.shards());
            } else {
                candidates.add(backlog);
            }
        }
    }

    /** Returns whether {@code request} was refused, batched, blocked or started. */
    private boolean tryDispatchRequest(Request request, Shards shards) {
        long[] tokens = request.command.getTokens();
        if (scheduler.getNowMicros() >= request.deadlineMicros) {
            request.refuse();
        } else if (contendedTokens.containsAny(tokens)) {
            batchRequest(request);
        } else if (isBlockedLimitReached(shards) || !window.tryMakeRoom(shards)) {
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
            for (long token : request.command.getTokens()) {
                if (singleClaims.contains(token)) {
                    contendedTokens.markToken(token);
                }
            }
            addRequest(request);
        });
        blocked.put(request, new BlockedCommand(shards, timer));
    }

    private void startUnblockedRequests() {
        isAdvanceScheduled = false;
        while (!arrivals.isEmpty()) {
            examineArrival(arrivals.remove());
        }
        for (Request request : List.copyOf(blocked.keySet())) {
            if (contendedTokens.containsAny(request.command.getTokens())) {
                requireNonNull(blocked.remove(request)).timer().cancel();
                batchRequest(request);
            } else if (!isClaimed(request.command.getTokens())) {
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
        new CommandQueue(batcher, 0, CommandQueue.Kind.SINGLE_COMMAND).addRequest(request);
    }

    /** A command is forwarded again only to a lower home token, so it cannot circulate. */
    private void batchRequest(Request request) {
        long homeToken = contendedTokens.mergeGroups(request.command.getTokens(), request.senderHomeToken);
        if (homeToken >= request.senderHomeToken || !batcher.getForwarder().tryForward(request, homeToken)) {
            batcher.observer.countEvent(Event.COMMAND_BATCHED);
            queuesByHomeToken
                    .computeIfAbsent(
                            homeToken, _ -> new CommandQueue(batcher, homeToken, CommandQueue.Kind.CONTENDED_GROUP))
                    .addRequest(request);
        }
    }

    private boolean isClaimed(long[] tokens) {
        for (long token : tokens) {
            if (singleClaims.contains(token)) {
                return true;
            }
        }
        return false;
    }
}

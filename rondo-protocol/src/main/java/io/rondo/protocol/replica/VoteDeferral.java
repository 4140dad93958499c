package io.rondo.protocol.replica;

import io.rondo.protocol.Limits;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.ProposalQuery;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.state.TokenState;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a multi-token transaction from committing behind one that needs other replicas. If those lost their majority, the former
 * would be stuck too, and would block tokens that have nothing to do with them. So its {@link PreAccept} waits until the predecessor
 * is applied or its coordinator reports progress, as if the network had delayed it. See journal/watermark-exceptions.md.
 */
public final class VoteDeferral {

    private final Limits limits;
    private final Ring ring;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final Observer observer;
    private final ReplicaState state;
    private final DependencyWaits waits;
    private final StallDetector stalls;
    private final Long2ObjectMap<Map<TxnId, Runnable>> retriesByToken = new Long2ObjectOpenHashMap<>();

    public VoteDeferral(
            Limits limits,
            Ring ring,
            Scheduler scheduler,
            FailureDetector failureDetector,
            Observer observer,
            ReplicaState state,
            DependencyWaits waits,
            StallDetector stalls) {
        this.limits = limits;
        this.ring = ring;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.observer = observer;
        this.state = state;
        this.waits = waits;
        this.stalls = stalls;
    }

    /** Returns false if {@code definition} can be voted on now. Otherwise {@code retry} runs when that may have changed. */
    public boolean tryDefer(Definition definition, Runnable retry) {
        TokenEntry predecessor = failureDetector.isClusterSaturated() ? null : findForeignPredecessor(definition);
        if (predecessor == null) {
            return false;
        }
        observer.countEvent(Event.VOTE_DEFERRED);
        TokenState token = predecessor.getTokenState();
        Map<TxnId, Runnable> retries = retriesByToken.computeIfAbsent(
                token.getToken(), _ -> new TreeMap<>(Comparator.comparing(VoteDeferral::getProposedTimestamp)));
        if (retries.putIfAbsent(definition.id(), retry) == null) {
            Runnable release = () -> releaseVotes(token.getToken(), retries);
            Dependencies dependencies = new Dependencies(
                    Timestamp.ZERO, List.of(predecessor.getTxn().getId()));
            waits.await(
                    token.getRange(), token.getToken(), dependencies, createWaitBound(definition), _ -> release.run());
            scheduler.schedule(limits.minStallMicros(), release);
        }
        return true;
    }

    /** Ends the wait for a predecessor whose coordinator has just confirmed its progress. */
    public void onReport(ProposalQuery query) {
        Map<TxnId, Runnable> retries = retriesByToken.get(query.token());
        if (retries != null && isProgressing(query.id(), query.token())) {
            releaseVotes(query.token(), retries);
        }
    }

    private void releaseVotes(long token, Map<TxnId, Runnable> retries) {
        if (!retries.isEmpty()) {
            retriesByToken.remove(token);
            retries.values().forEach(scheduler::defer);
            retries.clear();
        }
    }

    private boolean isProgressing(TxnId id, long token) {
        return waits.getVerdict(id, token) == DependencyWaits.Verdict.PROGRESSING;
    }

    /** A transaction that {@code definition} would wait for, and that may be stuck on a further shard or behind another transaction. */
    private @Nullable TokenEntry findForeignPredecessor(Definition definition) {
        Timestamp timestamp = createWaitBound(definition);
        List<TxnId> examinedIds = new ArrayList<>(0);
        for (long token : definition.tokens()) {
            TokenState tokenState = state.findToken(token);
            if (tokenState == null || tokenState.getFirstPending() == null || !mayDefer(definition, tokenState)) {
                continue;
            }
            for (TokenEntry entry = tokenState.getFirstPending(); entry != null; entry = entry.getNextPending()) {
                Definition other = entry.getTxn().getDefinition();
                // Votes wait only for lower timestamps, so no cycle forms.
                if (other != null
                        && other.id().micros() < timestamp.micros()
                        && !examinedIds.contains(other.id())
                        && state.isBlocking(tokenState.getRange(), token, other.id(), timestamp)) {
                    boolean mayBeStuck = !collectShards(definition).containsAll(collectShards(other))
                            || (other.tokens().length > 1 && stalls.isOverdue(tokenState));
                    if (mayBeStuck && !isProgressing(other.id(), token)) {
                        return entry;
                    }
                    examinedIds.add(other.id());
                }
            }
        }
        return null;
    }

    /** On a blocked token the vote is refused instead. A batch, and a command behind a chain, wait only once the token is late, since every link would pay. */
    private boolean mayDefer(Definition definition, TokenState token) {
        return token.getRange().isCurrent()
                && ((definition.commands().size() == 1 && !hasChain(token)) || stalls.isLate(token))
                && !stalls.isBlocked(token.getToken(), true);
    }

    /** Whether several multi-token transactions are pending on {@code token}, and one of them is committed. */
    private static boolean hasChain(TokenState token) {
        int pendingCount = 0;
        boolean hasCommitted = false;
        for (TokenEntry entry = token.getFirstPending(); entry != null; entry = entry.getNextPending()) {
            Definition definition = entry.getTxn().getDefinition();
            if (definition != null && definition.tokens().length > 1) {
                pendingCount++;
                hasCommitted |= entry.getTxn().isCommitted();
            }
        }
        return pendingCount > 1 && hasCommitted;
    }

    /** A transaction that commits in the same microsecond can have {@code definition} as a dependency, so the bound excludes it. */
    private static Timestamp createWaitBound(Definition definition) {
        return Timestamp.createBound(definition.id().micros());
    }

    private static Timestamp getProposedTimestamp(TxnId id) {
        return id.toTimestamp(id.micros());
    }

    private Set<Shards> collectShards(Definition definition) {
        Set<Shards> shards = Collections.newSetFromMap(new IdentityHashMap<>(2));
        for (long token : definition.tokens()) {
            shards.add(ring.getShards(ring.getRange(token)));
        }
        return shards;
    }
}

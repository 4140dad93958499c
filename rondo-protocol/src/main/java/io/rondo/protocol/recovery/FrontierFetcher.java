package io.rondo.protocol.recovery;

import io.rondo.protocol.message.Fetch;
import io.rondo.protocol.replica.DecisionSource;
import io.rondo.protocol.replica.DependencyWaits;
import io.rondo.protocol.replica.Watermarks;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.state.TokenState;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Obtains the outcomes of a token up to a frontier. A frontier names only a timestamp, not the transactions below it. */
public final class FrontierFetcher implements DependencyWaits.Unblocker {
    /** Is told of each frontier that a token has failed to reach for a timeout. */
    @FunctionalInterface
    public interface FrontierListener {
        void onOverdue(RangeState range, long token, Timestamp frontier);
    }

    private final Ring ring;
    private final Scheduler scheduler;
    private final RoundTrips roundTrips;
    private final ReplicaState state;
    private final DecisionSource decisions;
    private final Watermarks watermarks;
    private final Resolver resolver;
    private final FrontierListener listener;
    private final Long2ObjectMap<Timestamp> recentlyFetchedFrontiers = new Long2ObjectOpenHashMap<>();

    public FrontierFetcher(
            Ring ring,
            Scheduler scheduler,
            RoundTrips roundTrips,
            ReplicaState state,
            DecisionSource decisions,
            Watermarks watermarks,
            Resolver resolver,
            FrontierListener listener) {
        this.listener = listener;
        this.ring = ring;
        this.scheduler = scheduler;
        this.roundTrips = roundTrips;
        this.state = state;
        this.decisions = decisions;
        this.watermarks = watermarks;
        this.resolver = resolver;
    }

    @Override
    public void resolveTransaction(TxnId id, long token) {
        resolver.resolveTransaction(id, token);
    }

    @Override
    public DependencyWaits.Verdict getVerdict(TxnId id, long token) {
        return resolver.getVerdict(id, token);
    }

    @Override
    public void fetchThrough(RangeState range, long token, Timestamp frontier) {
        if (frontier.isBound()) {
            watermarks.adopt(range, Bound.of(0, Map.of(token, frontier.micros())));
            return;
        }
        // Waits for higher frontiers must not starve the lowest, on which they all depend.
        Timestamp fetched = recentlyFetchedFrontiers.get(token);
        if (fetched != null && !fetched.isAfter(frontier)) {
            return;
        }
        recentlyFetchedFrontiers.put(token, frontier);
        scheduler.defer(() -> listener.onOverdue(range, token, frontier));
        Shards shards = ring.getBarrierShards(range.getIndex());
        scheduler.schedule(
                roundTrips.getTimeoutMicros(shards) / 2, () -> recentlyFetchedFrontiers.remove(token, frontier));

        // The peers that applied the missing transactions may have crashed before anything was synced.
        List<TxnId> candidates = new ArrayList<>();
        TokenState tokenState = state.findToken(token);
        for (TokenEntry entry = tokenState == null ? null : tokenState.getFirstPending();
                entry != null;
                entry = entry.getNextPending()) {
            if (entry.getTxn().getId().micros() <= frontier.micros()) {
                candidates.add(entry.getTxn().getId());
            }
        }
        candidates.forEach(id -> resolveTransaction(id, token));
        // The outcome of a known transaction at the frontier comes from its coordinator, and names its predecessor.
        if (candidates.stream().filter(frontier::belongsTo).allMatch(id -> resolver.needsFetch(id, token))) {
            resolver.sendFetch(shards, new Fetch(token, List.of(), state.getFrontier(range, token), frontier));
        }
    }

    /**
     * The sender may know the transaction at its frontier only by that timestamp, while everyone who applied it is down.
     * So a replica that has witnessed it passes on the decision, or obtains one.
     */
    public void onFetch(Address sender, Fetch fetch) {
        TokenState token = fetch.through().isBound() ? null : state.findToken(fetch.token());
        for (TokenEntry entry = token == null ? null : token.getFirstPending();
                entry != null;
                entry = entry.getNextPending()) {
            TxnId id = entry.getTxn().getId();
            if (fetch.through().belongsTo(id)) {
                if (!decisions.sendDecision(sender, id, fetch.tokens())) {
                    resolveTransaction(id, fetch.token());
                }
                return;
            }
        }
    }
}

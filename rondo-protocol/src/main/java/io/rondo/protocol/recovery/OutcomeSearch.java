package io.rondo.protocol.recovery;

import io.rondo.protocol.Settings;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.NoOutcome;
import io.rondo.protocol.message.OutcomeQuery;
import io.rondo.protocol.replica.DecisionSource;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.ring.Tally;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.TxnId;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finishes a committed transaction that can no longer read one of its ranges, because that range was forced. Its commands
 * are dropped, but only once every replica that is not lost has answered that it has no outcome. A majority would not do:
 * the real outcome may be at one replica alone, which would then differ from the others for good.
 */
public final class OutcomeSearch {
    private record Search(Commit commit, Tally answered, int lossCount) {}

    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final Outbox outbox;
    private final ReplicaState state;
    private final DecisionSource decisions;
    private final Consumer<Commit> commandDropper;
    private final Map<TxnId, Search> searches = new HashMap<>();

    public OutcomeSearch(
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            Outbox outbox,
            ReplicaState state,
            DecisionSource decisions,
            Consumer<Commit> commandDropper) {
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.outbox = outbox;
        this.state = state;
        this.decisions = decisions;
        this.commandDropper = commandDropper;
    }

    /** Asks the replicas that have not answered. The caller repeats the call while it waits for the transaction. */
    public void start(Commit commit) {
        Search search = searches.compute(
                commit.id(),
                (_, previous) -> previous != null && isCurrent(previous) ? previous : createSearch(commit));
        int epoch = ring.getEpoch(commit.tokens());
        outbox.sendToEach(getAwaitedNodes(search), new OutcomeQuery(commit.id(), commit.tokens(), epoch));
    }

    public void onQuery(Address sender, OutcomeQuery query) {
        TxnId id = query.id();
        TxnState txn = state.findTxn(id, query.tokens()[0]);
        if ((txn != null && txn.hasOutcome())
                || Arrays.stream(query.tokens()).anyMatch(token -> state.hasApplied(id, token))) {
            decisions.sendDecision(sender, id, query.tokens());
            return;
        }
        long[] tokens = Arrays.stream(query.tokens())
                .filter(token -> canRuleOutExecution(id, token))
                .toArray();
        outbox.send(sender, new NoOutcome(id, tokens));
    }

    public void onNoOutcome(Address sender, NoOutcome reply) {
        Search search = searches.get(reply.id());
        if (search == null || !isCurrent(search)) {
            return;
        }
        for (long token : reply.tokens()) {
            search.answered().add(token, sender.nodeId());
        }
        if (getAwaitedNodes(search).isEmpty()) {
            searches.remove(reply.id());
            commandDropper.accept(search.commit());
        }
    }

    /** A range that was not forced and has no record of a committed transaction has applied and evicted it. */
    private boolean canRuleOutExecution(TxnId id, long token) {
        RangeState range = state.findRangeOfToken(token);
        return range != null && (ring.predatesLoss(id, token) || !state.hasNoRecord(range, id, token));
    }

    /** A further loss changes which commands are dropped, so the answers before it do not count. */
    private boolean isCurrent(Search search) {
        return search.lossCount() == ring.getLossCount();
    }

    private Search createSearch(Commit commit) {
        Shards[] shards = Arrays.stream(commit.tokens())
                .mapToObj(token -> ring.getBarrierShards(ring.getRange(token)))
                .toArray(Shards[]::new);
        Search search = new Search(commit, new Tally(commit.tokens(), shards), ring.getLossCount());
        scheduler.schedule(settings.requestTimeoutMicros(), () -> searches.remove(commit.id(), search));
        return search;
    }

    private IntSet getAwaitedNodes(Search search) {
        IntSet nodeIds = search.answered().getMissingNodes();
        nodeIds.removeIf((int nodeId) -> ring.isLost(nodeId));
        return nodeIds;
    }
}

package io.rondo.protocol.recovery;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.execution.OutcomeReplicator;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.AnchorFinished;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.PartQuery;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.replica.DependencyWaits;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.TransferThrottle;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells the replicas of the other tokens of a sliced transaction what its anchor has decided for them. They never recover the anchor. */
public final class PartSource {
    private record Asker(Address address, PartQuery query) {}

    private final Ring ring;
    private final OutcomeReplicator replicator;
    private final Outbox outbox;
    private final Observer observer;
    private final ReplicaState state;
    private final DependencyWaits waits;
    private final Resolver resolver;
    private final Map<TxnId, Set<Asker>> askersById = new HashMap<>();

    public PartSource(
            Ring ring,
            OutcomeReplicator replicator,
            Outbox outbox,
            Observer observer,
            ReplicaState state,
            DependencyWaits waits,
            Resolver resolver) {
        this.ring = ring;
        this.replicator = replicator;
        this.outbox = outbox;
        this.observer = observer;
        this.state = state;
        this.waits = waits;
        this.resolver = resolver;
    }

    /** Answers once the anchor has decided. All queries about one transaction share one wait, which resolves it like any blocker. */
    public void onQuery(Address sender, PartQuery query) {
        RangeState range = findAnchorRange(query);
        Asker asker = new Asker(sender, query);
        if (range == null || tryAnswer(asker)) {
            return;
        }
        if (!range.isCurrent()) {
            resolver.resolveTransaction(query.id(), query.anchorToken());
            return;
        }
        boolean isAwaited = askersById.containsKey(query.id());
        askersById.computeIfAbsent(query.id(), _ -> new LinkedHashSet<>()).add(asker);
        if (!isAwaited) {
            waits.await(
                    range,
                    query.anchorToken(),
                    new Dependencies(Timestamp.ZERO, List.of(query.id())),
                    null,
                    _ -> requireNonNull(askersById.remove(query.id())).forEach(this::tryAnswer));
        }
    }

    /** A forced range has evicted its transactions without replicating them, so its lack of a record proves nothing. */
    private @Nullable RangeState findAnchorRange(PartQuery query) {
        return ring.predatesLoss(query.id(), query.anchorToken()) ? null : state.findRangeOfToken(query.anchorToken());
    }

    private boolean tryAnswer(Asker asker) {
        PartQuery query = asker.query();
        RangeState range = findAnchorRange(query);
        TxnState txn = state.findTxn(query.id(), query.anchorToken());
        StoreOutcome whole = txn == null ? null : txn.getUnreplicatedOutcome();
        Message answer = range == null ? null : findAnswer(range, query, txn, whole);
        if (whole != null && answer != null && TransferThrottle.isLarge(answer)) {
            // The asker tries each replica of the anchor, and their replications take turns.
            replicator.replicate(whole);
        } else if (answer != null) {
            observer.countEvent(Event.PART_QUERY_ANSWERED);
            outbox.send(asker.address(), answer);
        }
        return answer != null;
    }

    private @Nullable Message findAnswer(
            RangeState range, PartQuery query, @Nullable TxnState txn, @Nullable StoreOutcome whole) {
        TxnId id = query.id();
        long anchorToken = query.anchorToken();
        int index = whole == null ? -1 : Arrays.binarySearch(whole.tokens(), query.token());
        if (whole != null && index >= 0) {
            return whole.selectParts(new int[] {index});
        } else if (whole != null || (txn != null && txn.isInvalid())) {
            return new Invalidate(id, new long[] {query.token()});
        }
        boolean isFinished = (txn != null && txn.hasOutcome())
                || state.hasApplied(id, anchorToken)
                || range.isSettled(id, anchorToken)
                || state.hasNoRecord(range, id, anchorToken);
        return isFinished ? new AnchorFinished(id, query.token()) : null;
    }
}

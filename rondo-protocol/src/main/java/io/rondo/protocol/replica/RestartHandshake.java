package io.rondo.protocol.replica;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.NoticeStored;
import io.rondo.protocol.message.RestartNotice;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Retransmitter;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.AppliedTxn;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Notice;
import io.rondo.protocol.txn.TxnId;
import io.rondo.protocol.txn.TxnRef;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the one thing that a crash can lose: a coordinator's own vote, because {@code PreAccept} leaves before the sync.
 * A started engine stores a {@link Notice} at a majority of each range before it votes there, and witnesses again the
 * transactions that those peers return.
 */
public final class RestartHandshake {
    private static final class Handshake {
        final Notice notice;
        NodeSet holders;

        Handshake(Notice notice) {
            this.notice = notice;
            this.holders = NodeSet.of(notice.nodeId());
        }
    }

    private final Identity self;
    private final Ring ring;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final RoundTrips roundTrips;
    private final Retransmitter.Retry retry;
    private final Outbox outbox;
    private final Observer observer;
    private final ReplicaState state;
    private final Watermarks watermarks;
    private final RebootSurvey survey;
    private final @Nullable Handshake[] handshakes;
    /** By range, the shards last found ready. */
    private final @Nullable Shards[] readyShards;

    public RestartHandshake(
            Identity self,
            Ring ring,
            Scheduler scheduler,
            FailureDetector failureDetector,
            RoundTrips roundTrips,
            Retransmitter retransmitter,
            Outbox outbox,
            Observer observer,
            ReplicaState state,
            Watermarks watermarks,
            RebootSurvey survey) {
        this.survey = survey;
        this.watermarks = watermarks;
        this.self = self;
        this.ring = ring;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.roundTrips = roundTrips;
        this.retry = retransmitter.createRetry(this::sendNotices);
        this.outbox = outbox;
        this.observer = observer;
        this.state = state;
        this.handshakes = new Handshake[ring.getRanges().getCount()];
        this.readyShards = new Shards[handshakes.length];
    }

    /** Starts the handshake on every range, or continues it after a topology change. */
    public void start() {
        for (RangeState range : state.getRanges()) {
            if (!survey.isWithheld(range.getIndex())) {
                createHandshake(range, List.of());
            }
        }
        retry.cancel();
        sendNotices();
    }

    /** Starts the handshake on {@code range}, whose survey has returned {@code doubtfulRefs}. */
    public void startAfterSurvey(RangeState range, List<TxnRef> doubtfulRefs) {
        createHandshake(range, doubtfulRefs);
        retry.cancel();
        retry.schedule(sendNotice(range));
    }

    private void createHandshake(RangeState range, List<TxnRef> doubtfulRefs) {
        Notice stored = range.findNotice(self.getNodeId());
        if (stored == null || stored.incarnation() < self.getIncarnation()) {
            // The coordinator may have lost a commit record with its vote, so it disowns no more than it has before.
            Notice notice = createNotice(
                    range,
                    doubtfulRefs.stream()
                            .map(TxnRef::id)
                            .filter(id -> id.getIncarnation() < self.getIncarnation()
                                    && (stored == null || !stored.disowns(id))));
            state.saveNotice(range, notice);
            handshakes[range.getIndex()] = new Handshake(notice);
            readyShards[range.getIndex()] = null;
        }
    }

    /** Whether a majority holds the notice, in each of {@code shards} that this node belongs to. */
    public boolean isReady(RangeState range, Shards shards) {
        if (shards.equals(readyShards[range.getIndex()])) {
            return true;
        } else if (survey.isWithheld(range.getIndex())) {
            return false;
        }
        Handshake handshake = requireNonNull(handshakes[range.getIndex()]);
        boolean isReady = shards.hasMajorityAround(shards.getBit(self.getNodeId()), shards.getMask(handshake.holders));
        if (isReady) {
            readyShards[range.getIndex()] = shards;
        }
        return isReady;
    }

    public boolean isReadyEverywhere() {
        return state.getRanges().stream().allMatch(range -> isReady(range, ring.getBarrierShards(range.getIndex())));
    }

    /** Whether this engine may start transactions, reads and barriers as a replica of {@code range}. */
    public boolean isVoter(RangeState range) {
        Shards shards = ring.getShards(range.getIndex());
        return shards.voters().contains(self.getNodeId())
                && isReady(range, shards)
                && scheduler.isClusterTimeConfirmed();
    }

    public void onNotice(Address sender, RangeState range, Notice notice) {
        if (survey.isWithheld(range.getIndex())) {
            return;
        }
        Notice stored = range.findNotice(notice.nodeId());
        if (stored == null || stored.incarnation() < notice.incarnation()) {
            state.saveNotice(range, notice);
        }
        // Committed ones too: a recovery may have counted the lost vote, and a later vote must not omit the
        // transaction.
        List<TxnRef> witnessed = range.findWitnessed(notice::supersedes);
        outbox.send(sender, new NoticeStored(range.getIndex(), notice.incarnation(), range.getWatermark(), witnessed));
    }

    public void onNoticeStored(Address sender, NoticeStored reply) {
        Handshake handshake = handshakes[reply.range()];
        if (handshake == null || reply.incarnation() != self.getIncarnation()) {
            return;
        }
        RangeState range = state.findRange(reply.range());
        if (range != null) {
            watermarks.adopt(range, reply.watermark());
        }
        for (TxnRef ref : reply.witnessed()) {
            TxnState txn = state.witnessHeld(ref.id(), new long[] {ref.token()});
            if (txn != null && !txn.isDecided()) {
                observer.countEvent(Event.NOTICE_RETURNED);
                state.saveVotes(txn, null);
            }
        }
        handshake.holders = handshake.holders.union(NodeSet.of(sender.nodeId()));
    }

    /** Sequences rise in journal order, so a durable vote shows that this loop's earlier votes are durable too. */
    private Notice createNotice(RangeState range, Stream<TxnId> surveyedIds) {

        Map<Integer, TxnId> survivors = new TreeMap<>();
        Stream.of(
                        surveyedIds,
                        range.findApplied(AppliedTxn::hasVote).stream().map(AppliedTxn::id),
                        range.getEntries().stream()
                                .filter(entry -> entry.getVoteMicros() != TokenEntry.NO_VOTE)
                                .map(entry -> entry.getTxn().getId()))
                .flatMap(Function.identity())
                .filter(id -> Address.ofCoordinator(id).equals(self.getAddress()))
                .forEach(id -> survivors.merge(
                        id.getIncarnation(),
                        id,
                        (first, second) -> first.getSerial() > second.getSerial() ? first : second));
        return new Notice(self.getNodeId(), self.getIncarnation(), List.copyOf(survivors.values()));
    }

    /** While a learner copies, the handshake runs ahead for the joint phase, which would otherwise begin with refusals. */
    private Shards getNoticeShards(RangeState range) {
        Placement placement = ring.getPlacement(range.getIndex());
        return placement.phase() == Placement.Phase.LEARNING
                ? Shards.of(placement.source(), placement.target())
                : ring.getBarrierShards(range.getIndex());
    }

    private void sendNotices() {
        long timeoutMicros = 0;
        for (RangeState range : state.getRanges()) {
            timeoutMicros = Math.max(timeoutMicros, sendNotice(range));
        }
        if (timeoutMicros > 0) {
            retry.schedule(timeoutMicros);
        }
    }

    /** Returns the timeout of the notice, or 0 if none is due. */
    private long sendNotice(RangeState range) {
        Shards shards = getNoticeShards(range);
        if (survey.isWithheld(range.getIndex()) || isReady(range, shards)) {
            return 0;
        }
        Handshake handshake = requireNonNull(handshakes[range.getIndex()]);
        int epoch = ring.getPlacementEpoch(range.getIndex());
        int missing = failureDetector.getLiveMask(shards) & ~shards.getMask(handshake.holders);
        outbox.sendToVoters(shards, missing, new RestartNotice(range.getIndex(), epoch, handshake.notice));
        return roundTrips.getTimeoutMicros(shards);
    }
}

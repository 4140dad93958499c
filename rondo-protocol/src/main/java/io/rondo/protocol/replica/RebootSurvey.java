package io.rondo.protocol.replica;

import io.rondo.protocol.api.DiskEvidence;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Survey;
import io.rondo.protocol.message.SurveyReply;
import io.rondo.protocol.message.SurveyReport;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.CrashVectorSender;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.FlowControl;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Retransmitter;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.CrashVector;
import io.rondo.protocol.txn.TxnId;
import io.rondo.protocol.txn.TxnRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * After a reboot, the disk may be an older copy that lacks replies of which no peer has proof. So the engine takes no part in a range until
 * it has witnessed the transactions of all its other replicas. Those are <i>doubtful</i>: a recovery counts this engine's promise on one
 * only together with those of all replicas. See journal/reboot-survey.md.
 */
public final class RebootSurvey {
    private record Recipient(int range, int nodeId) {}

    private final Identity self;
    private final Ring ring;
    private final FailureDetector failureDetector;
    private final FlowControl flowControl;
    private final Scheduler scheduler;
    private final RoundTrips roundTrips;
    private final Retransmitter.Retry retry;
    private final Outbox outbox;
    private final CrashVectorSender crashVectors;
    private final Observer observer;
    private final ReplicaState state;
    private final Watermarks watermarks;
    private final BiConsumer<RangeState, List<TxnRef>> endListener;

    /** By range and node ID, the replies of the surveys that have not ended. */
    private final Map<Integer, Map<Integer, SurveyReply>> repliesByRange = new TreeMap<>();

    /** The ranges whose survey has ended, and would be lost in a crash. */
    private final Set<Integer> unsyncedRanges = new TreeSet<>();

    private final Map<Recipient, Long> sentMicrosByRecipient = new HashMap<>();

    private final Set<TxnRef> doubtfulRefs = new LinkedHashSet<>();

    private DiskEvidence evidence = new DiskEvidence(Set.of(), Set.of());

    /** @param endListener receives each range whose survey has ended, with its doubtful transactions */
    public RebootSurvey(
            Identity self,
            Ring ring,
            FailureDetector failureDetector,
            FlowControl flowControl,
            Scheduler scheduler,
            RoundTrips roundTrips,
            Retransmitter retransmitter,
            Outbox outbox,
            CrashVectorSender crashVectors,
            Observer observer,
            ReplicaState state,
            Watermarks watermarks,
            BiConsumer<RangeState, List<TxnRef>> endListener) {
        this.self = self;
        this.ring = ring;
        this.failureDetector = failureDetector;
        this.flowControl = flowControl;
        this.scheduler = scheduler;
        this.roundTrips = roundTrips;
        this.retry = retransmitter.createRetry(this::advanceSurveys);
        this.outbox = outbox;
        this.crashVectors = crashVectors;
        this.observer = observer;
        this.state = state;
        this.watermarks = watermarks;
        this.endListener = endListener;
    }

    /** Withholds every range that the topology gives to this engine. Call before the engine starts. */
    public void withholdRanges() {
        IntStream.range(0, ring.getRanges().getCount())
                .filter(index ->
                        self.ownsRange(index) && ring.getPlacement(index).isHolder(self.getNodeId()))
                .forEach(index -> repliesByRange.put(index, new TreeMap<>()));
    }

    /** Surveys the withheld ranges of which no replica is missing in {@code newEvidence}. */
    public void setEvidence(DiskEvidence newEvidence) {
        evidence = newEvidence;
        failureDetector.setOwnMissingPeers(List.copyOf(evidence.missingPeerIds()));
        retry.cancel();
        advanceSurveys();
    }

    /** Ends all surveys and doubts, because the disk is known to be current. */
    public void trustDisk() {
        List<Integer> indexes = List.copyOf(repliesByRange.keySet());
        repliesByRange.clear();
        doubtfulRefs.clear();
        sentMicrosByRecipient.clear();
        setEvidence(new DiskEvidence(Set.of(), Set.of()));
        for (int index : indexes) {
            RangeState range = state.findRange(index);
            if (range != null) {
                endListener.accept(range, List.of());
            }
        }
    }

    /** Whether this engine must make no statement about what it has not seen or promised on {@code range}. */
    public boolean isWithheld(int range) {
        return !repliesByRange.isEmpty() && repliesByRange.containsKey(range);
    }

    /** Whether this engine may have lost a vote, an acceptance or a commit record of {@code id}. */
    boolean isDoubtful(TxnId id, long token) {
        return doubtfulRefs.contains(new TxnRef(id, token));
    }

    /** Whether a later incarnation of the coordinator of {@code id} has surveyed this engine, and so would miss a new vote. */
    boolean isSuperseded(TxnId id) {
        return id.getIncarnation() < state.getCrashVector().getIncarnation(id.getNodeId());
    }

    /** The replicas that a survey waits for, or that the recovery of an unevicted doubtful transaction may need. */
    public Set<Integer> listAwaitedPeerIds() {
        doubtfulRefs.removeIf(this::isEvicted);
        Set<Integer> peerIds = new TreeSet<>();
        repliesByRange.keySet().forEach(range -> {
            IntStream missingIds = streamPeerIds(range).filter(evidence.missingPeerIds()::contains);
            (hasMissingPeer(range) ? missingIds : streamUnsurveyedPeerIds(range)).forEach(peerIds::add);
        });
        unsyncedRanges.forEach(range -> streamPeerIds(range).forEach(peerIds::add));
        doubtfulRefs.stream()
                .mapToInt(ref -> ring.getRange(ref.token()))
                .distinct()
                .flatMap(this::streamPeerIds)
                .forEach(peerIds::add);
        return peerIds;
    }

    /** Lets {@code receiver} refuse the requests that this engine's ranges cannot serve, instead of waiting for them. */
    public void sendReportIfWaiting(Address receiver) {
        if (!evidence.missingPeerIds().isEmpty()) {
            outbox.send(receiver, new SurveyReport(List.copyOf(evidence.missingPeerIds())));
        }
    }

    /** A withheld range answers too, or the nodes would wait for each other after a power loss. */
    public void onSurvey(Address sender, RangeState range, Survey survey) {
        recordReboot(sender.nodeId(), survey.incarnation());
        Stream<SurveyReply.Entry> applied = range.findApplied(_ -> true).stream()
                .map(txn -> new SurveyReply.Entry(new TxnRef(txn.id(), txn.token()), txn.micros(), Ballot.ZERO, true));
        Stream<SurveyReply.Entry> unapplied = range.getEntries().stream()
                .filter(entry -> !entry.isApplied())
                .map(entry -> new SurveyReply.Entry(
                        entry.toRef(),
                        entry.getTxn().getWitnessedMicros(),
                        entry.getTxn().getPromised(),
                        false));
        outbox.send(
                sender,
                new SurveyReply(
                        survey.range(),
                        survey.incarnation(),
                        range.getFenceMicros(),
                        range.getFenceEpoch(),
                        range.getWatermark(),
                        Stream.concat(applied, unapplied).toList()));
    }

    public void onReply(Address sender, SurveyReply reply) {
        Map<Integer, SurveyReply> replies = repliesByRange.get(reply.range());
        if (replies != null && reply.incarnation() == self.getIncarnation()) {
            replies.put(sender.nodeId(), reply);
            endSurveyIfComplete(reply.range());
        }
    }

    private void recordReboot(int nodeId, int incarnation) {
        if (incarnation > state.getCrashVector().getIncarnation(nodeId)) {
            CrashVector vector = state.getCrashVector().withIncarnation(nodeId, incarnation);
            state.saveCrashVector(vector);
            crashVectors.setVector(vector);
        }
    }

    private void advanceSurveys() {
        long timeoutMicros = 0;
        for (int range : List.copyOf(repliesByRange.keySet())) {
            if (!endSurveyIfComplete(range) && !hasMissingPeer(range)) {
                streamUnsurveyedPeerIds(range).forEach(peerId -> sendSurvey(range, peerId));
                timeoutMicros = Math.max(timeoutMicros, roundTrips.getTimeoutMicros(ring.getShards(range)));
            }
        }
        if (timeoutMicros > 0) {
            retry.schedule(timeoutMicros);
        }
    }

    /** A reply lists every transaction of the range, so a survey is repeated only once a later ping shows that it was lost. */
    private void sendSurvey(int range, int peerId) {
        Recipient recipient = new Recipient(range, peerId);
        Long sentMicros = sentMicrosByRecipient.get(recipient);
        if (sentMicros != null && !flowControl.hasProcessed(peerId, sentMicros)) {
            flowControl.requestAcknowledgement(peerId, sentMicros);
            return;
        }
        sentMicrosByRecipient.put(recipient, scheduler.getNowMicros());
        outbox.send(peerId, new Survey(range, ring.getPlacementEpoch(range), self.getIncarnation()));
    }

    private boolean endSurveyIfComplete(int index) {
        RangeState range = state.findRange(index);
        if (range != null
                && (hasMissingPeer(index)
                        || streamUnsurveyedPeerIds(index).findAny().isPresent())) {
            return false;
        }
        Map<Integer, SurveyReply> replies = repliesByRange.remove(index);
        if (range != null && replies != null) {
            observer.countEvent(Event.RANGE_SURVEYED);
            // A coordinator then learns of the reboot before it counts a new vote of this engine, and keeps that vote.
            recordReboot(self.getNodeId(), self.getIncarnation());
            endListener.accept(range, adoptReplies(range, List.copyOf(replies.values())));
            unsyncedRanges.add(index);
            outbox.runAfterSync(() -> unsyncedRanges.remove(index));
        }
        return true;
    }

    /** Returns the doubtful transactions. One that all other replicas have applied is known to every majority. */
    private List<TxnRef> adoptReplies(RangeState range, List<SurveyReply> replies) {
        Map<TxnRef, List<SurveyReply.Entry>> entriesByRef = new LinkedHashMap<>();
        for (SurveyReply reply : replies) {
            state.raiseFence(range, reply.fenceMicros(), reply.fenceEpoch());
            watermarks.adopt(range, reply.watermark());
            reply.entries()
                    .forEach(entry -> entriesByRef
                            .computeIfAbsent(entry.ref(), _ -> new ArrayList<>())
                            .add(entry));
        }
        List<TxnRef> refs = new ArrayList<>();
        entriesByRef.forEach((ref, entries) -> {
            if (entries.stream().filter(SurveyReply.Entry::isApplied).count() < replies.size()
                    && witnessEntries(ref, entries)) {
                refs.add(ref);
            }
        });
        doubtfulRefs.addAll(refs);
        return refs;
    }

    /** Returns false if this engine has applied or evicted {@code ref}. */
    private boolean witnessEntries(TxnRef ref, List<SurveyReply.Entry> entries) {
        TxnState txn = state.witnessHeld(ref.id(), new long[] {ref.token()});
        TokenEntry ownEntry = txn == null ? null : txn.findEntry(ref.token());
        if (txn == null || ownEntry == null || ownEntry.isApplied()) {
            return false;
        }
        observer.countEvent(Event.TRANSACTION_DOUBTED);
        Ballot promised = txn.getPromised();
        for (SurveyReply.Entry entry : entries) {
            state.witnessTimestamp(txn, entry.micros());
            promised = entry.promised().isAfter(promised) ? entry.promised() : promised;
        }
        if (!txn.isDecided()) {
            state.savePromise(txn, promised, null);
        }
        return true;
    }

    private boolean isEvicted(TxnRef ref) {
        RangeState range = state.findRangeOfToken(ref.token());
        return range == null || !state.hasWitnessed(range, ref.id(), ref.token());
    }

    private boolean hasMissingPeer(int range) {
        return streamPeerIds(range).anyMatch(evidence.missingPeerIds()::contains);
    }

    private IntStream streamUnsurveyedPeerIds(int range) {
        Map<Integer, SurveyReply> replies = repliesByRange.getOrDefault(range, Map.of());
        return streamPeerIds(range)
                .filter(peerId -> evidence.answeredPeerIds().contains(peerId) && !replies.containsKey(peerId));
    }

    private IntStream streamPeerIds(int range) {
        Placement placement = ring.getPlacement(range);
        NodeSet holders = placement.source().union(placement.target());
        return holders.stream().filter(nodeId -> nodeId != self.getNodeId());
    }
}

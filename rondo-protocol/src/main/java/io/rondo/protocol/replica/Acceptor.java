package io.rondo.protocol.replica;

import io.rondo.protocol.Settings;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.OutcomeDecided;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Promise;
import io.rondo.protocol.message.ReadRows;
import io.rondo.protocol.message.Recover;
import io.rondo.protocol.message.Refusal;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.TransferThrottle;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.TokenEntry;
import io.rondo.protocol.state.TokenState;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Acceptance;
import io.rondo.protocol.txn.Ballot;
import io.rondo.protocol.txn.Definition;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Notice;
import io.rondo.protocol.txn.TokenDependencies;
import io.rondo.protocol.txn.TxnId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Answers {@link PreAccept}, {@link Accept} and {@link Recover}, from memory. */
public final class Acceptor {
    private final Identity self;
    private final Settings settings;
    private final Ring ring;
    private final TransferThrottle throttle;
    private final Outbox outbox;
    private final Observer observer;
    private final LongSupplier schemaFence;
    private final ReplicaState state;
    private final RestartHandshake handshake;
    private final RebootSurvey survey;
    private final DecisionSource decisions;
    private final StallDetector stalls;
    private final MemoryGuard memoryGuard;

    public Acceptor(
            Identity self,
            Settings settings,
            Ring ring,
            TransferThrottle throttle,
            Outbox outbox,
            Observer observer,
            LongSupplier schemaFence,
            ReplicaState state,
            RestartHandshake handshake,
            RebootSurvey survey,
            DecisionSource decisions,
            StallDetector stalls,
            MemoryGuard memoryGuard) {
        this.self = self;
        this.settings = settings;
        this.ring = ring;
        this.throttle = throttle;
        this.outbox = outbox;
        this.observer = observer;
        this.schemaFence = schemaFence;
        this.state = state;
        this.handshake = handshake;
        this.survey = survey;
        this.decisions = decisions;
        this.stalls = stalls;
        this.memoryGuard = memoryGuard;
    }

    public void onPreAccept(Address sender, PreAccept request) {
        Definition definition = request.definition();
        TxnId id = definition.id();
        reportPassedFences(sender, definition);
        if (id.isSliced()) {
            voteOnSlice(sender, request);
            return;
        }
        if (respondIfDecided(sender, request, () -> onPreAccept(sender, request))) {
            return;
        }
        List<Vote.TokenVote> votes = new ArrayList<>(1);
        TxnState txn = null;
        for (int index = 0; index < definition.tokens().length; index++) {
            TokenEntry entry = tryVote(sender, request, index);
            if (entry != null) {
                txn = entry.getTxn();
                votes.add(createVote(entry));
            }
        }
        if (txn != null) {
            state.saveVotes(txn, definition);
            outbox.send(sender, new Vote(id, votes));
        }
    }

    /** Each token has its own state and its own record. */
    private void voteOnSlice(Address sender, PreAccept request) {
        List<Vote.TokenVote> votes = new ArrayList<>(1);
        for (int index = 0; index < request.tokens().length; index++) {
            long token = request.tokens()[index];
            if (self.ownsRange(ring.getRange(token))
                    && !decisions.sendDecision(sender, request.id(), new long[] {token})) {
                TokenEntry entry = tryVote(sender, request, index);
                if (entry != null) {
                    votes.add(createVote(entry));
                    state.saveVotes(entry.getTxn(), request.definition());
                }
            }
        }
        if (!votes.isEmpty()) {
            outbox.send(sender, new Vote(request.id(), votes));
        }
    }

    private @Nullable TokenEntry tryVote(Address sender, PreAccept request, int index) {
        long token = request.tokens()[index];
        boolean hasVotedAsMember =
                request.definition().isMember()[index] && request.id().getNodeId() == self.getNodeId();
        RangeState range = hasVotedAsMember ? null : admitToken(sender, request.id(), Ballot.ZERO, token);
        return range == null ? null : findOrCastVote(sender, range, request, token);
    }

    private static Vote.TokenVote createVote(TokenEntry entry) {
        TxnId id = entry.getTxn().getId();
        TokenState token = entry.getTokenState();
        return new Vote.TokenVote(token.getToken(), entry.getVoteMicros(), token.getDependencies(id, id.micros()));
    }

    public void onAccept(Address sender, Accept request) {
        if (request.id().isSliced() && request.tokens().length > 1) {
            for (int index = 0; index < request.tokens().length; index++) {
                if (self.ownsRange(ring.getRange(request.tokens()[index]))) {
                    onAccept(sender, request.select(new int[] {index}));
                }
            }
            return;
        }
        if (request.value().isReference() && announceOutcome(sender, request)) {
            return;
        }
        if (respondIfDecided(sender, request, () -> onAccept(sender, request))) {
            return;
        }
        Acceptance value = request.value().isReference() ? resolveReference(request) : request.value();
        if (value == null) {
            return;
        }
        if (value.isInvalidation() && value.ballot().isZero()) {
            acceptBelowWatermark(sender, request);
        }
        List<TokenEntry> entries = witnessAdmitted(sender, request, value.ballot());
        if (entries.isEmpty() || !mayAcceptAfterLoss(sender, request, entries)) {
            return;
        }
        state.saveAcceptance(
                entries.getFirst().getTxn(),
                value,
                value.isInvalidation() ? dropIfFull(request.definition(), entries) : request.definition());
        List<TokenDependencies> dependencies = new ArrayList<>(entries.size());
        for (TokenEntry entry : entries) {
            TokenState token = entry.getTokenState();
            dependencies.add(
                    new TokenDependencies(token.getToken(), token.getDependencies(request.id(), value.micros())));
        }
        outbox.send(sender, new Accepted(request.id(), value.ballot(), dependencies));
    }

    public void onRecover(Address sender, Recover request) {
        if (request.hasOutcome() && announceOutcome(sender, request)) {
            return;
        }
        if (respondIfDecided(sender, request, () -> onRecover(sender, request))) {
            return;
        }
        TxnId id = request.id();
        TxnState knownTxn = request.definition() == null ? state.findTxn(id, request.tokens()[0]) : null;
        if (knownTxn != null
                && knownTxn.getDefinition() != null
                && !throttle.tryStartReply(sender, knownTxn.getDefinition())) {
            return;
        }
        List<TokenEntry> entries = witnessAdmitted(sender, request, request.ballot());
        if (entries.isEmpty()) {
            return;
        }
        TxnState txn = entries.getFirst().getTxn();
        state.savePromise(txn, request.ballot(), dropIfFull(request.definition(), entries));
        List<Promise.TokenPromise> tokens = new ArrayList<>(entries.size());
        for (TokenEntry entry : entries) {
            TokenState token = entry.getTokenState();
            Notice notice = token.getRange().findNotice(id.getNodeId());
            tokens.add(new Promise.TokenPromise(
                    token.getToken(),
                    entry.getVoteMicros() == id.micros(),
                    notice != null && notice.disowns(id),
                    survey.isDoubtful(id, token.getToken())));
        }
        Definition definition = request.definition() == null ? txn.getDefinition() : null;
        Acceptance accepted = txn.getAccepted();
        if (accepted != null && accepted.outcome() != null && request.hasOutcome()) {
            accepted = accepted.toReference();
        }
        outbox.send(sender, new Promise(id, request.ballot(), accepted, definition, tokens));
    }

    /** Tells a sender that has the outcome of a sliced transaction that it is decided, if this replica would otherwise send it whole. */
    private boolean announceOutcome(Address sender, Message.ForTransaction request) {
        TxnState txn = state.findTxn(request.id(), request.tokens()[0]);
        boolean isDecided = txn != null && txn.getUnreplicatedOutcome() != null;
        if (isDecided) {
            outbox.send(sender, new OutcomeDecided(request.id(), request.tokens()[0]));
        }
        return isDecided;
    }

    /** The value of {@code request} with the outcome that this replica has accepted earlier, or null if it has none. */
    private @Nullable Acceptance resolveReference(Accept request) {
        TxnState txn = state.findTxn(request.id(), request.tokens()[0]);
        byte[] outcome = txn == null ? null : txn.findAcceptedOutcome();
        return outcome == null
                ? null
                : new Acceptance(request.value().ballot(), request.value().micros(), outcome);
    }

    /** Tells the coordinator if its transaction waits for one that is stuck, so that it releases or reports its other tokens. */
    public void reportBlockedRead(Address sender, ReadRows request) {
        TokenEntry entry = state.findEntry(request.id(), request.token());
        Definition definition = entry == null ? null : entry.getTxn().getDefinition();
        if (entry != null
                && definition != null
                && (definition.tokens().length > 1 || definition.hasAnchor())
                && stalls.waitsForStalledTxn(entry.getTokenState(), definition, request)) {
            refuseBlocked(sender, request.id(), entry.getTokenState());
        }
    }

    /**
     * Checks a timestamp that a recovery proposes without the tokens of forced ranges, which may have invalidated the transaction. This
     * engine must know of the loss, so that its {@link Learner} ignores that invalidation from now on.
     */
    private boolean mayAcceptAfterLoss(Address sender, Accept request, List<TokenEntry> entries) {
        Definition definition = request.definition();
        if (definition == null
                || request.id().isSliced()
                || definition.tokens().length == request.tokens().length
                || request.value().isInvalidation()) {
            return true;
        }
        if (ring.getRetainedTokens(request.id(), definition.tokens()).length > request.tokens().length) {
            outbox.requestEpoch(sender.nodeId(), ring.getEpoch() + 1);
            return false;
        }
        // No other timestamp can have been committed, so a later outcome that skips this one rests on an invalidation.
        if (entries.stream()
                .anyMatch(entry -> entry.getTokenState()
                        .hasSkipped(request.id(), request.value().micros()))) {
            outbox.deliverDecision(new Invalidate(request.id(), request.tokens()));
            return false;
        }
        return true;
    }

    /** Recovery needs a definition only from the replicas that have voted or accepted a timestamp. */
    private @Nullable Definition dropIfFull(@Nullable Definition definition, List<TokenEntry> entries) {
        return memoryGuard.isFull(entries.getFirst().getTokenState().getToken()) ? null : definition;
    }

    /** A replica that holds a decision answers with it. While its own commit record is unsynced, the request waits. */
    private boolean respondIfDecided(Address sender, Message.ForTransaction request, Runnable retry) {
        TxnState txn = state.findTxn(request.id(), request.tokens()[0]);
        if (txn != null && txn.hasUnsyncedCommit()) {
            outbox.runAfterSync(retry);
            return true;
        }
        return decisions.sendDecision(sender, request.id(), request.tokens());
    }

    /**
     * Accepts a coordinator's own invalidation on the tokens whose watermark has passed the transaction. "No record" would
     * leave a coordinator whose clock is behind the watermark unable to retry. An acceptor that has promised no ballot, and
     * never will, may accept without storing anything.
     */
    private void acceptBelowWatermark(Address sender, Accept request) {
        TxnId id = request.id();
        List<TokenDependencies> accepted = new ArrayList<>(0);
        for (long token : request.tokens()) {
            RangeState range = state.findRangeOfToken(token);
            if (range != null
                    && state.hasNoRecord(range, id, token)
                    && !state.mayHavePromised(id)
                    && !survey.isWithheld(range.getIndex())
                    && !ring.predatesLoss(id, token)) {
                accepted.add(new TokenDependencies(token, Dependencies.NONE));
            }
        }
        if (!accepted.isEmpty()) {
            observer.countEvent(Event.ACCEPTED_BELOW_WATERMARK);
            outbox.send(sender, new Accepted(id, Ballot.ZERO, accepted));
        }
    }

    /** A transaction behind a finished barrier is answered as invalid. Its retry would be too, unless it learns why. */
    private void reportPassedFences(Address sender, Definition definition) {
        TxnId id = definition.id();
        for (long token : definition.tokens()) {
            RangeState range = state.findRangeOfToken(token);
            if (range != null && range.isSettled(id, token) && !state.hasWitnessed(range, id, token)) {
                refuseFenced(sender, range, id, token);
            }
        }
    }

    private void refuseFenced(Address sender, RangeState range, TxnId id, long token) {
        if (id.getEpoch() < range.getFenceEpoch()) {
            sendRefusal(sender, id, Ballot.ZERO, token, new Refusal.StaleEpoch(range.getFenceEpoch()));
        } else {
            observer.countEvent(Event.VOTE_FENCED);
            sendRefusal(sender, id, Ballot.ZERO, token, new Refusal.Fenced(range.getFenceMicros()));
        }
    }

    private @Nullable TokenEntry findOrCastVote(Address sender, RangeState range, PreAccept request, long token) {
        TxnId id = request.id();
        TokenEntry entry = state.findEntry(id, token);
        if (entry != null && entry.getVoteMicros() != TokenEntry.NO_VOTE) {
            return entry;
        }
        if (id.getEpoch() < range.getFenceEpoch()
                || id.micros() < range.getFenceMicros()
                || state.isSuperseded(range, id)
                || survey.isSuperseded(id)) {
            refuseFenced(sender, range, id, token);
            return null;
        }
        if (ring.predatesExpiryRules(id.getEpoch())) {
            sendRefusal(sender, id, Ballot.ZERO, token, new Refusal.StaleEpoch(ring.getEpoch()));
            return null;
        }
        if (request.schemaVersion() < schemaFence.getAsLong()) {
            sendRefusal(sender, id, Ballot.ZERO, token, new Refusal.StaleSchema());
            return null;
        }
        if (state.needsConfirmedTime(range, id)) {
            sendRefusal(sender, id, Ballot.ZERO, token, new Refusal.NotReady());
            return null;
        }
        if (memoryGuard.isFull(token)) {
            observer.countEvent(Event.VOTE_MEMORY_FULL);
            sendRefusal(sender, id, Ballot.ZERO, token, new Refusal.Full(settings.barrierIntervalMicros()));
            return null;
        }
        boolean isMultiToken = request.tokens().length > 1;
        TokenState tokenState = isMultiToken || range.hasExceptions() ? state.findToken(token) : null;
        if (tokenState != null
                && (tokenState.isBlocked() || (isMultiToken && stalls.isStalled(tokenState, request.definition())))) {
            observer.countEvent(Event.VOTE_BLOCKED);
            stalls.resolveBlocker(token);
            refuseBlocked(sender, id, tokenState);
            return null;
        }
        return state.castVote(range, id, token);
    }

    private void refuseBlocked(Address sender, TxnId id, TokenState token) {
        long retryMicros = token.isBlocked() ? settings.barrierIntervalMicros() / 4 : stalls.getTimeoutMicros(token);
        sendRefusal(sender, id, Ballot.ZERO, token.getToken(), new Refusal.Blocked(retryMicros));
    }

    private List<TokenEntry> witnessAdmitted(Address sender, Message.ForTransaction request, Ballot ballot) {
        List<TokenEntry> entries = new ArrayList<>(1);
        for (long token : request.tokens()) {
            RangeState range = admitToken(sender, request.id(), ballot, token);
            if (range != null) {
                entries.add(state.witness(range, request.id(), token));
            }
        }
        return entries;
    }

    /**
     * The range of {@code token} if this engine may answer for it. If it should but may not, it sends the reason. A promise waits for the
     * handshake too: an older disk could reuse an incarnation that no replica knows, and no crash vector would exclude its promises.
     */
    private @Nullable RangeState admitToken(Address sender, TxnId id, Ballot ballot, long token) {
        int rangeIndex = ring.getRange(token);
        if (!self.ownsRange(rangeIndex)) {
            return null;
        }
        RangeState range = state.findRange(rangeIndex);
        Shards shards = ring.getShards(rangeIndex, id.getEpoch());
        TxnState txn = state.findTxn(id, token);
        if (range == null || !shards.voters().contains(self.getNodeId()) || ring.predatesLoss(id, token)) {
            int placementEpoch = ring.getPlacement(rangeIndex).epoch();
            if (placementEpoch > id.getEpoch()) {
                sendRefusal(sender, id, ballot, token, new Refusal.StaleEpoch(ring.getEpoch()));
            }
        } else if (state.hasNoRecord(range, id, token)) {
            sendRefusal(sender, id, ballot, token, new Refusal.NoRecord(range.getFenceMicros()));
        } else if (txn != null && txn.getPromised().isAfter(ballot)) {
            sendRefusal(
                    sender,
                    id,
                    ballot,
                    token,
                    new Refusal.Preempted(txn.getPromised().round()));
        } else if (!handshake.isReady(range, shards)) {
            sendRefusal(sender, id, ballot, token, new Refusal.NotReady());
        } else {
            return range;
        }
        return null;
    }

    private void sendRefusal(Address sender, TxnId id, Ballot ballot, long token, Refusal.Reason reason) {
        outbox.send(sender, new Refusal(id, ballot, token, reason));
    }
}

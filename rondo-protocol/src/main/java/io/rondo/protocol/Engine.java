package io.rondo.protocol;

import io.rondo.protocol.admission.AdmissionController;
import io.rondo.protocol.admission.Capacity;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.ClientLoad;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.CommandDecoder;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.HealthAssessment;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.backup.BackupSource;
import io.rondo.protocol.backup.VoteHold;
import io.rondo.protocol.barrier.BarrierRounds;
import io.rondo.protocol.barrier.Checkpointer;
import io.rondo.protocol.barrier.Completion;
import io.rondo.protocol.catchup.CatchUp;
import io.rondo.protocol.catchup.CatchUpSource;
import io.rondo.protocol.catchup.RowRepair;
import io.rondo.protocol.coordinator.Batcher;
import io.rondo.protocol.coordinator.Coordinator;
import io.rondo.protocol.execution.Executor;
import io.rondo.protocol.execution.OutcomeReplicator;
import io.rondo.protocol.execution.Program;
import io.rondo.protocol.execution.RowSource;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Host;
import io.rondo.protocol.host.Journal;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.host.RowStore;
import io.rondo.protocol.host.StreamingBudget;
import io.rondo.protocol.message.Accept;
import io.rondo.protocol.message.Accepted;
import io.rondo.protocol.message.Apply;
import io.rondo.protocol.message.ApplyDelta;
import io.rondo.protocol.message.Backoff;
import io.rondo.protocol.message.Barrier;
import io.rondo.protocol.message.BarrierReply;
import io.rondo.protocol.message.BarrierResult;
import io.rondo.protocol.message.CatchUpChunk;
import io.rondo.protocol.message.CatchUpRefusal;
import io.rondo.protocol.message.CatchUpRequest;
import io.rondo.protocol.message.CommandRows;
import io.rondo.protocol.message.Commit;
import io.rondo.protocol.message.DelegatedRead;
import io.rondo.protocol.message.Eviction;
import io.rondo.protocol.message.Fetch;
import io.rondo.protocol.message.ForwardedRead;
import io.rondo.protocol.message.ForwardedResult;
import io.rondo.protocol.message.HealthReport;
import io.rondo.protocol.message.Invalidate;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.NewerEpoch;
import io.rondo.protocol.message.NoOutcome;
import io.rondo.protocol.message.NoticeStored;
import io.rondo.protocol.message.Outcome;
import io.rondo.protocol.message.OutcomeQuery;
import io.rondo.protocol.message.OutcomeStored;
import io.rondo.protocol.message.Ping;
import io.rondo.protocol.message.Pong;
import io.rondo.protocol.message.PreAccept;
import io.rondo.protocol.message.Probe;
import io.rondo.protocol.message.ProbeReply;
import io.rondo.protocol.message.Progress;
import io.rondo.protocol.message.Promise;
import io.rondo.protocol.message.ReadCommandRows;
import io.rondo.protocol.message.ReadRefusal;
import io.rondo.protocol.message.ReadRows;
import io.rondo.protocol.message.Recover;
import io.rondo.protocol.message.Refusal;
import io.rondo.protocol.message.RepairReply;
import io.rondo.protocol.message.RepairRequest;
import io.rondo.protocol.message.RestartNotice;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.message.RowsTooLarge;
import io.rondo.protocol.message.Scrub;
import io.rondo.protocol.message.ScrubReply;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.read.ReadBatcher;
import io.rondo.protocol.read.Reader;
import io.rondo.protocol.recovery.FrontierFetcher;
import io.rondo.protocol.recovery.OutcomeSearch;
import io.rondo.protocol.recovery.Recoverer;
import io.rondo.protocol.recovery.Resolver;
import io.rondo.protocol.recovery.TakeoverPolicy;
import io.rondo.protocol.replica.Acceptor;
import io.rondo.protocol.replica.DecisionRelay;
import io.rondo.protocol.replica.DecisionSource;
import io.rondo.protocol.replica.DependencyWaits;
import io.rondo.protocol.replica.Learner;
import io.rondo.protocol.replica.MemoryGuard;
import io.rondo.protocol.replica.RestartHandshake;
import io.rondo.protocol.replica.StallDetector;
import io.rondo.protocol.replica.VoteDeferral;
import io.rondo.protocol.replica.Watermarks;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.RangeStatus;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Topology;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.CachedClock;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.FlowControl;
import io.rondo.protocol.runtime.HealthCheck;
import io.rondo.protocol.runtime.HealthReports;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.Peers;
import io.rondo.protocol.runtime.Retransmitter;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.scrub.Scrubber;
import io.rondo.protocol.state.CachePrefetcher;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.state.ScrubCursor;
import io.rondo.protocol.state.TxnState;
import io.rondo.protocol.txn.Definition;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The protocol of one event loop: coordinator for the requests given to it, and replica for the ranges that the loop
 * owns. Not thread-safe. The host delivers any number of inputs, calls {@link #poll}, and then flushes the network.
 *
 * <p>Any engine accepts any request, but the fast place for one is the loop that owns its first token, at a replica.
 */
public final class Engine implements Database {
    private static final int MAX_PARKED_MESSAGES = 16_384;

    /** A message that names an epoch which this engine does not know yet, or that waits for a {@link VoteHold}. */
    private record Parked(Address sender, Message message) {}

    private final Identity self;
    private final Observer observer;
    private final CachedClock clock;
    private final Ring ring;
    private final Scheduler scheduler;
    private final Peers peers;
    private final Outbox outbox;
    private final Capacity capacity;
    private final AdmissionController admission;
    private final HealthReports healthReports;
    private final HealthCheck healthCheck;
    private final DecisionRelay relay;
    private final ReplicaState state;
    private final RestartHandshake handshake;
    private final Watermarks watermarks;
    private final DecisionSource decisions;
    private final Acceptor acceptor;
    private final VoteDeferral voteDeferral;
    private final Learner learner;
    private final RowSource rowSource;
    private final OutcomeReplicator replicator;
    private final Executor executor;
    private final Resolver resolver;
    private final FrontierFetcher frontierFetcher;
    private final OutcomeSearch outcomeSearch;
    private final Coordinator coordinator;
    private final Batcher batcher;
    private final Reader reader;
    private final ReadBatcher readBatcher;
    private final BarrierRounds barriers;
    private final Completion completion;
    private final CatchUpSource catchUpSource;
    private final CatchUp catchUp;
    private final RowRepair rowRepair;
    private final BackupSource backupSource;
    private final VoteHold voteHold;
    private final Maintenance maintenance;
    private final Scrubber scrubber;
    private final MemoryGuard memoryGuard;
    private final CachePrefetcher prefetcher;
    private final ArrayDeque<Parked> parked = new ArrayDeque<>();
    private long nextPollMicros = Long.MAX_VALUE;

    public Engine(Host host, Settings settings, Topology topology) {
        observer = host.observer();
        Journal journal = host.journal();
        RowStore rowStore = host.rowStore();
        RandomGenerator random = host.random();
        CommandDecoder commandDecoder = host.commandDecoder();
        LongSupplier schemaFence = host.schemaFence();
        self = new Identity(new Address(host.nodeId(), host.loopIndex()), host.incarnation(), host.loopCount());
        clock = new CachedClock(host.clock());
        ring = new Ring(topology);
        scheduler = new Scheduler(clock);
        peers = new Peers(self.getAddress(), settings, scheduler, host.network(), ring::isMember);
        FailureDetector failureDetector = new FailureDetector(self, settings, scheduler, peers);
        RoundTrips roundTrips = new RoundTrips(self, settings, scheduler, peers, failureDetector);
        FlowControl flowControl = new FlowControl(self, scheduler, peers);
        outbox = new Outbox(host, self, settings, ring, scheduler, peers, this::dispatch);
        healthReports = new HealthReports(self, settings, ring, scheduler, peers, failureDetector, outbox);
        healthCheck = new HealthCheck(settings, peers, failureDetector, healthReports, outbox);
        relay = new DecisionRelay(self, ring, healthReports, outbox, observer);
        Retransmitter retransmitter = new Retransmitter(settings, scheduler, flowControl, outbox, observer);
        StreamingBudget streamingBudget = host.streamingBudget();

        state = new ReplicaState(self, settings, ring, scheduler, outbox, observer, clock, journal, rowStore);
        prefetcher = state.createPrefetcher();
        voteHold = new VoteHold(ring, scheduler, outbox, state, this::dispatchParked);
        watermarks = new Watermarks(self, settings, ring, scheduler, failureDetector, outbox, observer, state);
        handshake = new RestartHandshake(
                self, ring, scheduler, failureDetector, roundTrips, retransmitter, outbox, observer, state, watermarks);
        decisions = new DecisionSource(ring, outbox, state);
        replicator = new OutcomeReplicator(ring, scheduler, roundTrips, retransmitter, outbox, observer);
        TakeoverPolicy takeover = new TakeoverPolicy(self, settings, ring, scheduler, failureDetector, roundTrips);
        Recoverer recoverer = new Recoverer(
                self, settings, ring, scheduler, roundTrips, retransmitter, flowControl, outbox, observer, random);
        resolver = new Resolver(
                self,
                settings,
                ring,
                scheduler,
                failureDetector,
                roundTrips,
                retransmitter,
                takeover,
                outbox,
                observer,
                recoverer,
                state,
                replicator,
                this::executeForCoordinator);
        frontierFetcher = new FrontierFetcher(ring, scheduler, roundTrips, state, decisions, watermarks, resolver);
        DependencyWaits waits =
                new DependencyWaits(settings, ring, scheduler, roundTrips, retransmitter, state, frontierFetcher);
        StallDetector stalls = new StallDetector(settings, ring, scheduler, roundTrips, state, waits);
        voteDeferral = new VoteDeferral(settings.limits(), ring, scheduler, observer, state, waits, stalls);
        memoryGuard = new MemoryGuard(self, settings, ring, scheduler, journal, rowStore, state);
        capacity = new Capacity(
                settings.limits(), ring, scheduler, failureDetector, flowControl, memoryGuard, stalls, voteHold);
        admission = new AdmissionController(self, settings, scheduler, failureDetector, outbox, observer, capacity);
        acceptor = new Acceptor(
                self, settings, ring, outbox, observer, schemaFence, state, handshake, decisions, stalls, memoryGuard);
        rowSource = new RowSource(self, settings, ring, scheduler, outbox, commandDecoder, state, waits, decisions);
        reader = new Reader(
                self,
                settings,
                ring,
                scheduler,
                failureDetector,
                roundTrips,
                retransmitter,
                outbox,
                observer,
                capacity,
                admission,
                state,
                handshake,
                waits,
                watermarks);
        rowRepair = new RowRepair(
                self,
                settings,
                ring,
                scheduler,
                failureDetector,
                roundTrips,
                outbox,
                observer,
                rowStore,
                state,
                watermarks,
                waits);
        scrubber = new Scrubber(self, settings, ring, scheduler, outbox, observer, state, rowRepair);
        learner = new Learner(self, ring, outbox, observer, state, waits, effect -> {
            rowSource.onApplied(effect);
            rowRepair.onApplied(effect);
            scrubber.onApplied(effect);
        });
        executor = new Executor(
                self,
                settings,
                ring,
                scheduler,
                failureDetector,
                roundTrips,
                retransmitter,
                outbox,
                observer,
                commandDecoder,
                state,
                rowSource,
                replicator);
        outcomeSearch = new OutcomeSearch(settings, ring, scheduler, outbox, state, decisions, executor::dropCommands);
        coordinator = new Coordinator(
                self,
                settings,
                ring,
                scheduler,
                failureDetector,
                roundTrips,
                retransmitter,
                outbox,
                observer,
                state,
                handshake,
                capacity,
                executor,
                resolver);
        batcher = new Batcher(
                settings, ring, scheduler, roundTrips, observer, schemaFence, capacity, admission, coordinator);
        completion = new Completion(self, ring, observer, state, learner, watermarks, resolver);
        readBatcher = new ReadBatcher(admission, scheduler, observer, state, reader);
        barriers = new BarrierRounds(
                self,
                settings,
                ring,
                scheduler,
                failureDetector,
                roundTrips,
                outbox,
                observer,
                random,
                state,
                handshake,
                watermarks,
                completion);
        catchUpSource = new CatchUpSource(self, settings, ring, scheduler, outbox, streamingBudget, state);
        catchUp = new CatchUp(
                self,
                settings,
                ring,
                scheduler,
                failureDetector,
                roundTrips,
                retransmitter,
                outbox,
                observer,
                rowStore,
                random,
                streamingBudget,
                state,
                learner,
                watermarks);

        backupSource = new BackupSource(settings, ring, scheduler, state);
        Checkpointer checkpointer = new Checkpointer(self, settings, outbox, observer, journal, state, catchUpSource);
        maintenance = new Maintenance(
                settings,
                scheduler,
                state,
                barriers,
                completion,
                watermarks,
                catchUp,
                rowRepair,
                checkpointer,
                memoryGuard);
    }

    /** Replays the journal and starts the restart handshake. */
    public void start() {
        state.replayJournal();
        reconcileRanges();
        state.getRanges().forEach(learner::advanceRange);
        scheduler.finishStep();
    }

    /** Installs a newer topology, which the host has made durable. */
    public void setTopology(Topology topology) {
        if (topology.epoch() <= ring.getEpoch()) {
            return;
        }
        scheduler.finishStep();
        for (RangeState range : state.getRanges()) {
            Placement placement = topology.getPlacement(range.getIndex());
            if (!placement.equals(ring.getPlacement(range.getIndex()))) {
                watermarks.onPlacementChange(range.getIndex(), placement);
                barriers.reschedule(range.getIndex());
            }
        }
        ring.setTopology(topology);
        reconcileRanges();
        reader.onTopologyChange();
        catchUp.onTopologyChange();
        dispatchParked();
    }

    /** A hint that {@code message} is about to be {@linkplain #receive received}. Hints for a whole batch of messages save the most. */
    public void prefetch(Message message) {
        switch (message) {
            case Probe probe -> prefetcher.addToken(probe.firstToken(), false);
            case DelegatedRead read -> prefetch(read.probe());
            case PreAccept preAccept -> prefetcher.addToken(preAccept.tokens()[0], false);
            case ApplyDelta delta -> prefetcher.addToken(delta.tokens()[0], true);
            case Apply apply -> prefetcher.addToken(apply.part().token(), true);
            default -> {}
        }
    }

    public void receive(int senderNodeId, int senderLoopIndex, Message message) {
        prefetcher.loadBatch();
        // A peer with a frozen disk still sends its reports.
        if (message instanceof Message.Reply && !(message instanceof HealthReport)) {
            peers.onReply(senderNodeId);
        }
        if (!(message instanceof Ping
                || message instanceof Pong
                || message instanceof HealthReport
                || message instanceof Scrub)) {
            maintenance.wake();
        }
        if (!memoryGuard.shouldIgnore(senderNodeId, message)) {
            runStep(new Address(senderNodeId, senderLoopIndex), message);
        }
    }

    /** A hint that the connection to {@code nodeId} was refused or reset. */
    public void onPeerUnreachable(int nodeId) {
        peers.onUnreachable(nodeId);
    }

    /**
     * Runs due timers, releases what waited for the journal, and requests the next sync.
     *
     * @return the monotonic time of the next timer, when the host must poll again
     */
    public long poll() {
        prefetcher.loadBatch();
        clock.expireReading();
        capacity.recordPoll(nextPollMicros);
        scheduler.finishStep();
        outbox.releaseSynced();
        do {
            scheduler.runDueTasks();
        } while (outbox.releaseSynced());
        outbox.requestSync();
        nextPollMicros = scheduler.getNextDeadlineMicros();
        clock.expireReading();
        return nextPollMicros;
    }

    @Override
    public void submit(Command command, Callback<byte[]> callback) {
        maintenance.wake();
        prefetcher.addToken(command.getTokens()[0], true);
        batcher.submit(command, callback);
    }

    @Override
    public void read(List<Span> spans, Callback<ReadResult> callback) {
        prefetcher.addToken(spans.getFirst().getFirstToken(), false);
        readBatcher.read(spans, callback);
    }

    /** Whether a multi-token transaction of this engine on one of {@code tokens} has recently waited long for its dependencies. */
    public boolean isContended(long[] tokens) {
        return batcher.isContended(tokens);
    }

    /** Has the other replicas compare the next {@code chunkBytes} of this engine's rows. The host sets the pace. */
    public void scrubNextChunk() {
        scrubber.scrubNextChunk();
    }

    public ScrubCursor getScrubCursor() {
        return state.getScrubCursor();
    }

    public boolean hasDamagedRows() {
        return !state.getDamage().isEmpty();
    }

    public BackupSource getBackupSource() {
        return backupSource;
    }

    public VoteHold getVoteHold() {
        return voteHold;
    }

    /** The status of every range that this loop holds. */
    public List<RangeStatus> getRangeStatuses() {
        return state.getRanges().stream().map(state::getStatus).toList();
    }

    /** Whether the restart handshake is complete for every range that this loop replicates. */
    public boolean isReady() {
        return handshake.isReadyEverywhere();
    }

    /** Compares this engine with the other replicas. The host calls it periodically, since a call can start a measurement. */
    public HealthAssessment assessHealth(ClientLoad nodeLoad) {
        return healthCheck.assessHealth(
                nodeLoad, state.getRanges().stream().anyMatch(range -> !range.isCurrent() && handshake.isVoter(range)));
    }

    /** The number of transactions in memory. */
    public int getTransactionCount() {
        return state.getTxnCount();
    }

    /** The estimated heap of those transactions. */
    public long getStateBytes() {
        return state.getStateBytes();
    }

    /** The callback of a storage read may have left a step unfinished. */
    private void runStep(Address sender, Message message) {
        scheduler.finishStep();
        dispatch(sender, message);
        scheduler.finishStep();
    }

    private void parkMessage(Address sender, Message message) {
        if (parked.size() == MAX_PARKED_MESSAGES) {
            parked.remove();
        }
        parked.add(new Parked(sender, message));
    }

    private void dispatchParked() {
        List<Parked> waiting = List.copyOf(parked);
        parked.clear();
        waiting.forEach(element -> runStep(element.sender(), element.message()));
    }

    private void dispatch(Address sender, Message message) {
        if (message.epoch() > ring.getEpoch()) {
            outbox.requestEpoch(sender.nodeId(), message.epoch());
            parkMessage(sender, message);
            return;
        }
        if (voteHold.isActive() && (message instanceof PreAccept || message instanceof Accept)) {
            parkMessage(sender, message);
            return;
        }
        switch (message) {
            case Message.Reply reply -> dispatchReply(sender, reply);
            case Probe probe -> reader.onProbe(sender, probe);
            case Message.ForTransaction forTransaction -> dispatchToTransaction(sender, forTransaction);
            case DelegatedRead delegated -> reader.onDelegatedRead(sender, delegated);
            case ForwardedRead forwarded -> reader.onForwardedRead(sender, forwarded);
            case Fetch fetch -> onFetch(sender, fetch);
            case Ping ping -> {
                healthReports.sendReportIfDue(sender);
                outbox.runAfterPendingSync(() -> answerPing(sender, ping));
            }
            case Message.ForRange forRange -> dispatchToRange(sender, forRange);
        }
    }

    private void dispatchToTransaction(Address sender, Message.ForTransaction message) {
        switch (message) {
            case PreAccept preAccept -> onPreAccept(sender, preAccept);
            case ApplyDelta delta -> onApplyDelta(sender, delta);
            case Outcome outcome -> onOutcome(sender, outcome);
            case Commit commit -> {
                learner.onCommit(commit);
                announceDecision(sender, commit);
                executor.onCommit(commit);
            }
            case Invalidate invalidate -> {
                learner.onInvalidate(invalidate);
                announceDecision(sender, invalidate);
            }
            case Accept accept -> acceptor.onAccept(sender, accept);
            case Recover recover -> acceptor.onRecover(sender, recover);
            case ReadRows readRows -> rowSource.onReadRows(sender, readRows, Program.ALL_COMMANDS);
            case ReadCommandRows read -> rowSource.onReadRows(sender, read.request(), read.commandIndex());
            case OutcomeQuery query -> outcomeSearch.onQuery(sender, query);
        }
    }

    private void onPreAccept(Address sender, PreAccept request) {
        if (request.tokens().length == 1
                || !voteDeferral.tryDefer(request.definition(), () -> dispatch(sender, request))) {
            acceptor.onPreAccept(sender, request);
            rowSource.onPreAccept(sender, request);
        }
    }

    private void dispatchToRange(Address sender, Message.ForRange message) {
        RangeState range = state.findRange(message.range());
        if (range == null) {
            outbox.send(
                    sender,
                    message instanceof CatchUpRequest request
                            ? new CatchUpRefusal(request.sessionId())
                            : new NewerEpoch(ring.getEpoch()));
            return;
        }
        switch (message) {
            case Barrier barrier -> barriers.onBarrier(sender, range, barrier);
            case BarrierResult result -> barriers.onResult(range, result);
            case Progress progress -> watermarks.onProgress(sender, range, progress);
            case Eviction eviction -> watermarks.onEviction(range, eviction);
            case RepairRequest request -> rowRepair.onRequest(sender, range, request);
            case Scrub scrub -> scrubber.onScrub(sender, range, scrub);
            case RestartNotice notice -> {
                peers.onRestart(notice.notice());
                handshake.onNotice(sender, range, notice.notice());
                watermarks.reportTo(sender.nodeId(), range, false);
            }
            case CatchUpRequest request -> {
                watermarks.retainHistory(request.range());
                catchUpSource.onRequest(sender, request);
            }
        }
    }

    private void dispatchReply(Address sender, Message.Reply message) {
        switch (message) {
            case ProbeReply reply -> reader.onProbeReply(sender, reply);
            case Vote vote -> coordinator.onVote(sender, vote);
            case Accepted accepted -> {
                coordinator.onAccepted(sender, accepted);
                resolver.onAccepted(sender, accepted);
            }
            case Rows rows -> executor.onRows(rows, Program.ALL_COMMANDS);
            case CommandRows reply -> executor.onRows(reply.rows(), reply.commandIndex());
            case RowsTooLarge reply -> executor.onRowsTooLarge(reply.id());
            case OutcomeStored stored -> replicator.onStored(sender, stored);
            case NoOutcome reply -> outcomeSearch.onNoOutcome(sender, reply);
            case Promise promise -> resolver.onPromise(sender, promise);
            case Refusal refusal -> onRefusal(sender, refusal);
            case ForwardedResult result -> reader.onForwardedResult(result);
            case ReadRefusal refusal -> reader.onRefusal(sender, refusal);
            case BarrierReply reply -> barriers.onReply(sender, reply);
            case NoticeStored stored -> handshake.onNoticeStored(sender, stored);
            case ScrubReply reply -> scrubber.onReply(sender, reply);
            case RepairReply reply -> rowRepair.onReply(reply);
            case CatchUpChunk chunk -> catchUp.onChunk(chunk);
            case CatchUpRefusal refusal -> catchUp.onRefusal(refusal);
            case Pong pong -> {
                peers.onPong(sender.nodeId(), pong);
                healthReports.sendReportIfDue(sender);
            }
            case HealthReport report -> healthReports.onReport(sender.nodeId(), report);
            case Backoff backoff -> peers.onBackoff(sender.nodeId(), backoff);
            case NewerEpoch newer -> outbox.requestEpoch(sender.nodeId(), newer.topologyEpoch());
        }
    }

    private void answerPing(Address sender, Ping ping) {
        admission.sendBackoffIfShedding(sender);
        outbox.send(sender, new Pong(ping.sentMicros()));
    }

    /** Without the definition, this replica has the outcome already, or treats the message as lost. */
    private void onApplyDelta(Address sender, ApplyDelta delta) {
        TxnState txn = state.findTxn(delta.id());
        Definition definition = txn == null ? null : txn.getDefinition();
        if (definition != null) {
            onOutcome(sender, delta.decode(definition));
        }
    }

    private void onOutcome(Address sender, Outcome outcome) {
        learner.onOutcome(sender, outcome);
        executor.cancel(outcome.id());
        announceDecision(sender, outcome);
    }

    private void announceDecision(Address sender, Message.ForTransaction decision) {
        relay.relayDecision(sender, decision);
        coordinator.onDecision(decision);
        resolver.onDecision(decision);
    }

    /** The watermark goes along if what the sender lacks may have been evicted. */
    private void onFetch(Address sender, Fetch fetch) {
        RangeState range = state.findRangeOfToken(fetch.token());
        if (range != null) {
            decisions.onFetch(sender, range, fetch);
            frontierFetcher.onFetch(sender, fetch);
            if (fetch.reachesBelow(range.getWatermarkMicros(fetch.token()))) {
                watermarks.reportTo(sender.nodeId(), range, false);
            }
        }
    }

    private void onRefusal(Address sender, Refusal refusal) {
        if (refusal.reason() instanceof Refusal.StaleEpoch reason) {
            outbox.requestEpoch(sender.nodeId(), reason.epoch());
        }
        if (refusal.ballot().isZero()) {
            coordinator.onRefusal(sender, refusal);
            executor.onRefusal(sender, refusal);
        }
        resolver.onRefusal(refusal);
    }

    private void executeForCoordinator(Commit commit) {
        if (ring.predatesLoss(commit.id(), commit.tokens())) {
            outcomeSearch.start(commit);
        } else {
            executor.execute(commit);
        }
    }

    /** Creates the ranges that the topology gives to this engine, and drops those that it takes away. */
    private void reconcileRanges() {

        for (int index = self.getLoopIndex(); index < ring.getRanges().getCount(); index += self.getLoopCount()) {
            Placement placement = ring.getPlacement(index);
            RangeState range = state.findRange(index);
            int lossEpoch = ring.getLossEpoch(index);
            if (range != null && range.getFenceEpoch() < lossEpoch) {
                if (placement.source().contains(self.getNodeId())) {
                    rowRepair.deleteDamagedRows(index);
                    state.acceptLoss(range, lossEpoch);
                } else {
                    // This copy may have writes that the survivor lacks, so it cannot be caught up.
                    state.dropRange(range);
                    range = null;
                }
            }
            if (range == null && placement.isHolder(self.getNodeId())) {
                state.createRange(index, placement);
            } else if (range != null && !placement.isHolder(self.getNodeId())) {
                observer.countEvent(Event.RANGE_DROPPED);
                state.dropRange(range);
            }
        }
        handshake.start();
        maintenance.wake();
    }
}

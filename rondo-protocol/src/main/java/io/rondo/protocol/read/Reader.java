package io.rondo.protocol.read;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.Settings;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.host.Cancellation;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.host.Observer;
import io.rondo.protocol.message.ForwardedRead;
import io.rondo.protocol.message.ForwardedResult;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.Probe;
import io.rondo.protocol.message.ProbeReply;
import io.rondo.protocol.message.ReadRefusal;
import io.rondo.protocol.replica.DependencyWaits;
import io.rondo.protocol.replica.RestartHandshake;
import io.rondo.protocol.replica.Watermarks;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.BackoffSource;
import io.rondo.protocol.runtime.CongestionQueues;
import io.rondo.protocol.runtime.FailureDetector;
import io.rondo.protocol.runtime.FlowControl;
import io.rondo.protocol.runtime.Identity;
import io.rondo.protocol.runtime.LoadShedder;
import io.rondo.protocol.runtime.Outbox;
import io.rondo.protocol.runtime.RoundTrips;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenDependencies;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica reads by collecting the dependencies of a majority, itself included, waiting until it has applied them, and
 * reading its own rows. Any other engine forwards the read to a replica, as does one whose rows are damaged.
 */
public final class Reader {

    private final Identity self;
    private final Settings settings;
    private final Ring ring;
    private final Scheduler scheduler;
    private final FailureDetector failureDetector;
    private final RoundTrips roundTrips;
    private final FlowControl flowControl;
    private final Outbox outbox;
    private final Observer observer;
    private final CongestionQueues congestionQueues;
    private final ReplicaState state;
    private final RestartHandshake handshake;
    private final DependencyWaits waits;
    private final Watermarks watermarks;
    private final LoadShedder shedder;
    private final Long2ObjectMap<Read> reads = new Long2ObjectOpenHashMap<>();

    public Reader(
            Identity self,
            Settings settings,
            Ring ring,
            Scheduler scheduler,
            FailureDetector failureDetector,
            RoundTrips roundTrips,
            FlowControl flowControl,
            Outbox outbox,
            Observer observer,
            BackoffSource backoffSource,
            CongestionQueues congestionQueues,
            ReplicaState state,
            RestartHandshake handshake,
            DependencyWaits waits,
            Watermarks watermarks) {
        this.self = self;
        this.settings = settings;
        this.ring = ring;
        this.scheduler = scheduler;
        this.failureDetector = failureDetector;
        this.roundTrips = roundTrips;
        this.flowControl = flowControl;
        this.outbox = outbox;
        this.observer = observer;
        this.congestionQueues = congestionQueues;
        this.state = state;
        this.handshake = handshake;
        this.waits = waits;
        this.watermarks = watermarks;
        this.shedder = new LoadShedder(self, settings, ring, scheduler, failureDetector, flowControl, backoffSource);
    }

    public void read(List<Span> spans, Callback<ReadResult> callback) {
        startRead(spans, true, callback, scheduler.getNowMicros());
    }

    public void onForwardedRead(Address sender, ForwardedRead request) {
        startRead(
                request.spans(),
                false,
                new Callback<>() {
                    @Override
                    public void onSuccess(ReadResult result) {
                        outbox.send(
                                sender,
                                new ForwardedResult(
                                        request.readId(),
                                        result.pages(),
                                        result.committedMicros(),
                                        result.observedMicros(),
                                        outbox.getMessageVersion(sender.nodeId()) >= ForwardedResult.FRONTIER_VERSION
                                                ? result.frontier()
                                                : null));
                    }

                    @Override
                    public void onFailure(Failure failure) {
                        sendRefusal(sender, request.readId());
                    }
                },
                scheduler.getNowMicros());
    }

    public void onProbe(Address sender, Probe probe) {
        RangeState range = state.findRangeOfToken(probe.firstToken());
        Shards shards = ring.getShards(ring.getRange(probe.firstToken()), probe.epoch());
        if (range == null || probe.epoch() < range.getFenceEpoch() || !handshake.isReady(range, shards)) {
            sendRefusal(sender, probe.readId());
        } else {
            outbox.send(sender, createProbeReply(range, probe));
        }
    }

    public void onProbeReply(Address sender, ProbeReply reply) {
        if (reads.get(reply.readId()) instanceof LocalRead read) {
            read.countReply(sender.nodeId(), reply);
        }
    }

    public void onForwardedResult(ForwardedResult result) {
        Read read = reads.get(result.readId());
        if (read != null) {
            read.succeed(
                    new ReadResult(
                            result.pages(), result.committedMicros(), result.observedMicros(), result.frontier()),
                    Event.READ_FORWARDED);
        }
    }

    public void onRefusal(Address sender, ReadRefusal refusal) {
        outbox.requestEpoch(sender.nodeId(), refusal.topologyEpoch());
        Read read = reads.get(refusal.readId());
        if (read != null) {
            read.onRefusal();
        }
    }

    /** Restarts at once the reads whose range has other quorums now. */
    public void onTopologyChange() {
        List.copyOf(reads.values()).forEach(Read::restartIfEpochChanged);
    }

    private void startRead(List<Span> spans, boolean mayForward, Callback<ReadResult> callback, long startMicros) {
        if (reads.size() >= settings.maxRequests()
                || shedder.shouldRefuse(spans.getFirst().getFirstToken(), reads.size())) {
            observer.failRequest(callback, Failure.OVERLOADED);
            return;
        }
        RangeState replica = findServingReplica(spans);
        Read read = replica != null
                ? new LocalRead(replica, spans, mayForward, callback, startMicros)
                : new RemoteRead(spans, mayForward, callback, startMicros);
        reads.put(read.id, read);
        read.startUnlessCongested();
    }

    private void sendRefusal(Address receiver, long readId) {
        outbox.send(receiver, new ReadRefusal(readId, ring.getEpoch()));
    }

    private ProbeReply createProbeReply(RangeState range, Probe probe) {
        List<TokenDependencies> dependencies;
        if (probe.firstToken() == probe.lastToken()) {
            Dependencies ofToken = state.findReadDependencies(probe.firstToken());
            dependencies = ofToken == null ? List.of() : List.of(new TokenDependencies(probe.firstToken(), ofToken));
        } else {
            dependencies = range.findActiveTokens(probe.firstToken(), probe.lastToken())
                    .mapToObj(token -> new TokenDependencies(token, requireNonNull(state.findReadDependencies(token))))
                    .toList();
        }
        return new ProbeReply(
                probe.readId(),
                dependencies,
                range.getWatermark(),
                range.getComplete().micros());
    }

    private @Nullable RangeState findServingReplica(List<Span> spans) {
        RangeState range = state.findRangeOfToken(spans.getFirst().getFirstToken());
        KeyIntervals damage = state.getDamage();
        boolean isDamaged = !damage.isEmpty() && spans.stream().anyMatch(damage::intersects);
        return range != null && range.isCurrent() && handshake.isVoter(range) && !isDamaged ? range : null;
    }

    /** One attempt, with its deadline and retransmission timer. */
    private abstract class Read implements Cancellation {
        final long id = self.createRequestId();
        final long startMicros;
        final List<Span> spans;
        final boolean mayForward;
        final Callback<ReadResult> callback;
        final int rangeIndex;

        final Shards shards;
        final Probe probe;

        Scheduler.Timer timer = Scheduler.Timer.NONE;
        long requestMicros;
        int askedMask;
        int timeoutCount;

        boolean isFinished;
        volatile boolean isCancelled;

        Read(List<Span> spans, boolean mayForward, Callback<ReadResult> callback, long startMicros) {
            this.startMicros = startMicros;
            this.requestMicros = startMicros;
            this.spans = spans;
            this.mayForward = mayForward;
            this.callback = callback;
            this.rangeIndex = ring.getRange(spans.getFirst().getFirstToken());
            this.shards = ring.getShards(rangeIndex);
            this.probe = new Probe(
                    id, spans.getFirst().getFirstToken(), spans.getFirst().getLastToken(), getPlacementEpoch());
        }

        @Override
        public boolean isCancelled() {
            return isCancelled;
        }

        void startUnlessCongested() {
            if (shedder.shouldHold(probe.firstToken(), shards)) {
                timer = congestionQueues.scheduleRetry(shards, startMicros, this::resumeAfterCongestion);
            } else {
                scheduleTimeout();
                startAttempt();
            }
        }

        private void resumeAfterCongestion() {
            if (!failIfExpired()) {
                startUnlessCongested();
            }
        }

        abstract void startAttempt();

        abstract Message createRequest();

        abstract void repeatRequests();

        /** Whether the attempt needs no further response of a peer. */
        abstract boolean hasQuorum();

        /** Whether this engine has lost or gained the ability to serve the read. */
        abstract boolean isOutdated();

        int getOwnMask() {
            return self.ownsRange(rangeIndex) ? shards.getBit(self.getNodeId()) : 0;
        }

        void onRefusal() {
            if (!flowControl.isCongested(shards, probe.firstToken())) {
                askAnotherReplica();
            }
        }

        void askAnotherReplica() {
            int candidates = shards.getFullMask() & ~askedMask;
            if (candidates != 0) {
                int nodeId = roundTrips.selectNearest(shards, candidates);
                askedMask |= shards.getBit(nodeId);
                outbox.send(nodeId, createRequest());
            }
        }

        void restartIfEpochChanged() {
            if (!isFinished && probe.epoch() != getPlacementEpoch()) {
                restart();
            }
        }

        void succeed(ReadResult result, Event event) {
            if (!isFinished) {
                finish();
                observer.countEvent(event);
                callback.onSuccess(result);
            }
        }

        void scheduleTimeout() {
            timer = scheduler.schedule(
                    roundTrips.getBackoffMicros(roundTrips.getTimeoutMicros(shards), timeoutCount / 2),
                    this::onTimeout);
        }

        /** Continues under a new ID, so that no reply to this attempt is counted. */
        void restart() {
            if (!isFinished) {
                isCancelled = true;
                finish();
                startRead(spans, mayForward, callback, startMicros);
            }
        }

        private boolean failIfExpired() {
            boolean isMajorityLost = !hasQuorum() && failureDetector.isMajorityLost(shards, startMicros);
            if (isMajorityLost || scheduler.getNowMicros() - startMicros >= settings.requestTimeoutMicros()) {
                isCancelled = true;
                finish();
                observer.failRequest(callback, isMajorityLost ? Failure.UNAVAILABLE : Failure.TIMEOUT);
            }
            return isFinished;
        }

        private void onTimeout() {
            if (failIfExpired()) {
                return;
            }
            timeoutCount++;
            if (isOutdated()) {
                restart();
                return;
            }
            scheduleTimeout();
            if (!hasQuorum() && !flowControl.isCongested(shards, probe.firstToken())) {
                flowControl.requestAcknowledgements(shards, requestMicros);
                repeatRequests();
            }
        }

        private int getPlacementEpoch() {
            return ring.getPlacementEpoch(rangeIndex);
        }

        void finish() {
            isFinished = true;
            timer.cancel();
            reads.remove(id);
        }
    }

    /** Probes a majority, waits for the dependencies, and reads this replica's rows. */
    private final class LocalRead extends Read {
        final RangeState replica;
        final List<TokenDependencies> dependencies = new ArrayList<>(0);
        long observedMicros;
        int repliedMask;
        boolean hasQuorum;

        LocalRead(
                RangeState replica,
                List<Span> spans,
                boolean mayForward,
                Callback<ReadResult> callback,
                long startMicros) {
            super(spans, mayForward, callback, startMicros);
            this.replica = replica;
        }

        @Override
        void startAttempt() {
            askedMask = getOwnMask();
            while (!shards.hasMajority(askedMask)) {
                askAnotherReplica();
            }
            countReply(self.getNodeId(), createProbeReply(replica, probe));
        }

        @Override
        Message createRequest() {
            return probe;
        }

        @Override
        boolean hasQuorum() {
            return hasQuorum;
        }

        @Override
        boolean isOutdated() {
            return !replica.isCurrent();
        }

        /** Asks the replicas that were not asked yet, and those that should have answered by now. */
        @Override
        void repeatRequests() {
            long nowMicros = scheduler.getNowMicros();
            int mask = shards.getFullMask()
                    & ~repliedMask
                    & (~askedMask | flowControl.getProcessedMask(shards, requestMicros));
            if (mask != 0) {
                observer.countEvent(Event.READ_HEDGED);
                askedMask |= mask;
                requestMicros = nowMicros;
                outbox.sendToVoters(shards, mask, probe);
            }
        }

        void countReply(int nodeId, ProbeReply reply) {
            if (hasQuorum) {
                return;
            }
            if (!replica.getComplete().covers(reply.watermark())) {
                watermarks.adopt(replica, reply.watermark());
            }
            observedMicros = Math.max(observedMicros, reply.completeMicros());
            for (int index = 0; index < reply.dependencies().size(); index++) {
                TokenDependencies element = reply.dependencies().get(index);
                if (!waits.isSatisfied(replica, element.token(), element.dependencies(), null)) {
                    dependencies.add(element);
                }
            }
            repliedMask |= shards.getBit(nodeId);
            hasQuorum = shards.hasMajority(repliedMask);
            if (hasQuorum) {
                awaitDependencies();
            }
        }

        private void awaitDependencies() {
            while (!dependencies.isEmpty()) {
                TokenDependencies next = dependencies.removeLast();
                if (!waits.isSatisfied(replica, next.token(), next.dependencies(), null)) {
                    waits.await(replica, next.token(), next.dependencies(), null, isSatisfied -> {
                        if (isSatisfied && !isFinished) {
                            awaitDependencies();
                        } else {
                            restart();
                        }
                    });
                    return;
                }
            }
            boolean isScan = probe.firstToken() != probe.lastToken();
            Timestamp frontier = isScan ? null : state.getFrontier(replica, probe.firstToken());
            long committedMicros = frontier == null ? replica.getWatermark().getLowestMicros() : frontier.micros();
            state.readRows(replica, spans, this, pages -> {
                if (pages == null) {
                    restart();
                    return;
                }
                long appliedMicros = isScan
                        ? replica.getAppliedBoundMicros()
                        : state.getFrontier(replica, probe.firstToken()).micros();
                long upperMicros = Math.max(Math.max(observedMicros, appliedMicros), state.getCurrentMicros(replica));
                succeed(new ReadResult(pages, committedMicros, upperMicros, frontier), Event.READ_LOCAL);
            });
        }
    }

    /** Has a replica perform the read. */
    private final class RemoteRead extends Read {
        RemoteRead(List<Span> spans, boolean mayForward, Callback<ReadResult> callback, long startMicros) {
            super(spans, mayForward, callback, startMicros);
        }

        @Override
        void startAttempt() {
            askedMask = getOwnMask();
            if (mayForward) {
                askAnotherReplica();
            } else {
                finish();
                callback.onFailure(Failure.UNAVAILABLE);
            }
        }

        @Override
        Message createRequest() {
            return new ForwardedRead(id, spans, probe.epoch());
        }

        @Override
        boolean hasQuorum() {
            return false;
        }

        @Override
        boolean isOutdated() {
            return findServingReplica(spans) != null;
        }

        /** Once every replica has been asked, asks again those that should have answered by now. */
        @Override
        void repeatRequests() {
            if (askedMask == shards.getFullMask()) {
                askedMask &= getOwnMask() | ~flowControl.getProcessedMask(shards, requestMicros);
            }
            if (askedMask != shards.getFullMask()) {
                requestMicros = scheduler.getNowMicros();
                askAnotherReplica();
            }
        }
    }
}

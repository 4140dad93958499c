package io.rondo.protocol.read;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.barrier.Watermarks;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.ForwardedRead;
import io.rondo.protocol.message.ForwardedResult;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.Probe;
import io.rondo.protocol.message.ProbeReply;
import io.rondo.protocol.message.ReadRefusal;
import io.rondo.protocol.replica.RestartHandshake;
import io.rondo.protocol.replica.Waits;
import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.runtime.Address;
import io.rondo.protocol.runtime.Context;
import io.rondo.protocol.runtime.LoadShedder;
import io.rondo.protocol.runtime.Scheduler;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.Dependencies;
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

    private final Context context;
    private final ReplicaState state;
    private final RestartHandshake handshake;
    private final Waits waits;
    private final Watermarks watermarks;
    private final LoadShedder shedder;
    private final Long2ObjectMap<Read> reads = new Long2ObjectOpenHashMap<>();

    public Reader(Context context, ReplicaState state, RestartHandshake handshake, Waits waits, Watermarks watermarks) {
        this.context = context;
        this.state = state;
        this.handshake = handshake;
        this.waits = waits;
        this.watermarks = watermarks;
        this.shedder = new LoadShedder(context);
    }

    public void read(List<Span> spans, Callback<ReadResult> callback) {
        startRead(spans, true, callback, context.getNowMicros());
    }

    public void onForwardedRead(Address sender, ForwardedRead request) {
        startRead(
                request.spans(),
                false,
                new Callback<>() {
                    @Override
                    public void onSuccess(ReadResult result) {
                        context.getOutbox()
                                .send(
                                        sender,
                                        new ForwardedResult(
                                                request.readId(),
                                                result.pages(),
                                                result.committedMicros(),
                                                result.observedMicros()));
                    }

                    @Override
                    public void onFailure(Failure failure) {
                        sendRefusal(sender, request.readId());
                    }
                },
                context.getNowMicros());
    }

    public void onProbe(Address sender, Probe probe) {
        RangeState range = state.findRangeOfToken(probe.firstToken());
        Shards shards = context.getRing().getShards(context.getRing().getRange(probe.firstToken()), probe.epoch());
        if (range == null || probe.epoch() < range.getFenceEpoch() || !handshake.isReady(range, shards)) {
            sendRefusal(sender, probe.readId());
        } else {
            context.getOutbox().send(sender, createProbeReply(range, probe));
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
                    new ReadResult(result.pages(), result.committedMicros(), result.observedMicros()),
                    Event.READ_FORWARDED);
        }
    }

    public void onRefusal(Address sender, ReadRefusal refusal) {
        context.requestEpoch(sender.nodeId(), refusal.topologyEpoch());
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
        if (reads.size() >= context.getSettings().maxRequests()
                || shedder.shouldRefuse(spans.getFirst().getFirstToken(), reads.size())) {
            context.fail(callback, Failure.OVERLOADED);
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
        context.getOutbox()
                .send(receiver, new ReadRefusal(readId, context.getRing().getEpoch()));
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
    private abstract class Read {
        final long id = context.createRequestId();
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

        Read(List<Span> spans, boolean mayForward, Callback<ReadResult> callback, long startMicros) {
            this.startMicros = startMicros;
            this.requestMicros = startMicros;
            this.spans = spans;
            this.mayForward = mayForward;
            this.callback = callback;
            this.rangeIndex = context.getRing().getRange(spans.getFirst().getFirstToken());
            this.shards = context.getRing().getShards(rangeIndex);
            this.probe = new Probe(
                    id, spans.getFirst().getFirstToken(), spans.getFirst().getLastToken(), getPlacementEpoch());
        }

        void startUnlessCongested() {
            if (shedder.shouldHold(probe.firstToken(), shards)) {
                timer = context.getCongestionQueues().scheduleRetry(shards, startMicros, this::resumeAfterCongestion);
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
            return context.ownsRange(rangeIndex) ? shards.getBit(context.getNodeId()) : 0;
        }

        void onRefusal() {
            if (!context.getPeers().isCongested(shards)) {
                askAnotherReplica();
            }
        }

        void askAnotherReplica() {
            int candidates = shards.getFullMask() & ~askedMask;
            if (candidates != 0) {
                int nodeId = context.getPeers().selectNearest(shards, candidates);
                askedMask |= shards.getBit(nodeId);
                context.getOutbox().send(nodeId, createRequest());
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
                context.count(event);
                callback.onSuccess(result);
            }
        }

        void scheduleTimeout() {
            timer = context.getScheduler()
                    .schedule(
                            context.getPeers()
                                    .getBackoffMicros(context.getPeers().getTimeoutMicros(shards), timeoutCount / 2),
                            this::onTimeout);
        }

        /** Continues under a new ID, so that no reply to this attempt is counted. */
        void restart() {
            if (!isFinished) {
                finish();
                startRead(spans, mayForward, callback, startMicros);
            }
        }

        private boolean failIfExpired() {
            boolean isMajorityLost = !hasQuorum() && context.getPeers().isMajorityLost(shards, startMicros);
            if (isMajorityLost
                    || context.getNowMicros() - startMicros
                            >= context.getSettings().requestTimeoutMicros()) {
                finish();
                context.fail(callback, isMajorityLost ? Failure.UNAVAILABLE : Failure.TIMEOUT);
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
            if (!hasQuorum() && !context.getPeers().isCongested(shards)) {
                repeatRequests();
            }
        }

        private int getPlacementEpoch() {
            return context.getRing().getPlacementEpoch(rangeIndex);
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
            countReply(context.getNodeId(), createProbeReply(replica, probe));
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
            long nowMicros = context.getNowMicros();
            int mask = shards.getFullMask()
                    & ~repliedMask
                    & (~askedMask | context.getPeers().getProcessedMask(shards, requestMicros));
            if (mask != 0) {
                context.count(Event.READ_HEDGED);
                askedMask |= mask;
                requestMicros = nowMicros;
                context.getOutbox().sendToVoters(shards, mask, probe);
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
            long committedMicros = isScan
                    ? replica.getWatermark().getLowestMicros()
                    : state.getFrontier(replica, probe.firstToken()).micros();
            state.readRows(replica, spans, pages -> {
                if (pages == null) {
                    restart();
                    return;
                }
                long appliedMicros = isScan
                        ? replica.getAppliedBoundMicros()
                        : state.getFrontier(replica, probe.firstToken()).micros();
                long upperMicros = Math.max(Math.max(observedMicros, appliedMicros), state.getCurrentMicros(replica));
                succeed(new ReadResult(pages, committedMicros, upperMicros), Event.READ_LOCAL);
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
                askedMask &= getOwnMask() | ~context.getPeers().getProcessedMask(shards, requestMicros);
            }
            if (askedMask != shards.getFullMask()) {
                requestMicros = context.getNowMicros();
                askAnotherReplica();
            }
        }
    }
}

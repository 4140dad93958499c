package io.rondo.membership;

import io.rondo.membership.change.Directory;
import io.rondo.membership.change.Founder;
import io.rondo.membership.change.InitClient;
import io.rondo.membership.change.Joiner;
import io.rondo.membership.change.MoveDriver;
import io.rondo.membership.change.ProgressReporter;
import io.rondo.membership.change.RangeRecovery;
import io.rondo.membership.clock.ClockEstimator;
import io.rondo.membership.clock.ClockStepper;
import io.rondo.membership.clock.StepMode;
import io.rondo.membership.gossip.CloneFilter;
import io.rondo.membership.gossip.Gossiper;
import io.rondo.membership.gossip.NodeHealth;
import io.rondo.membership.gossip.ResponseChecker;
import io.rondo.membership.gossip.TraceExchange;
import io.rondo.membership.host.CorruptFileException;
import io.rondo.membership.host.MembershipHost;
import io.rondo.membership.message.ControlCodec;
import io.rondo.membership.message.ControlMessage.Announcement;
import io.rondo.membership.message.ControlMessage.IdentityReply;
import io.rondo.membership.message.ControlMessage.IdentityRequest;
import io.rondo.membership.message.ControlMessage.InitReply;
import io.rondo.membership.message.ControlMessage.InitRequest;
import io.rondo.membership.message.ControlMessage.JoinRefusal;
import io.rondo.membership.message.ControlMessage.JoinRequest;
import io.rondo.membership.message.ControlMessage.Ping;
import io.rondo.membership.message.ControlMessage.PingRequest;
import io.rondo.membership.message.ControlMessage.Pong;
import io.rondo.membership.message.ControlMessage.ProgressReply;
import io.rondo.membership.message.ControlMessage.ProgressRequest;
import io.rondo.membership.message.ControlMessage.ResponseMessage;
import io.rondo.membership.message.ControlMessage.Retired;
import io.rondo.membership.message.ControlMessage.RevisionReply;
import io.rondo.membership.message.ControlMessage.RevisionRequest;
import io.rondo.membership.message.ControlMessage.SurveyReply;
import io.rondo.membership.message.ControlMessage.SurveyRequest;
import io.rondo.membership.message.ControlMessage.TraceReply;
import io.rondo.membership.message.ControlMessage.TraceRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.register.RegisterWrite;
import io.rondo.membership.register.Registers;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.runtime.Files;
import io.rondo.membership.runtime.Identity;
import io.rondo.membership.state.AcceptedLoss;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterParameters;
import io.rondo.membership.state.ClusterPolicy;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.ClusterStateCodec;
import io.rondo.membership.state.LossReport;
import io.rondo.membership.state.Node;
import io.rondo.protocol.api.CommandDecoder;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.runtime.Scheduler;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in the cluster: its identity, the registers, gossip, the cluster clock and range moves. It is
 * deterministic and has no thread of its own. The host calls it on one thread, the membership thread, except where a
 * method says that it is thread-safe, and calls {@link #poll} after any number of inputs or executor tasks.
 */
public final class Membership {
    /** How long the engines' repetitions of one hint are ignored. */
    private static final long HINT_INTERVAL_MICROS = 20_000;

    private static final long DRAIN_PING_INTERVAL_MICROS = 250_000;

    /** A request from an engine for {@code version} of {@code register}, or for a probe if that is null. */
    private record Hint(int nodeId, @Nullable RegisterName register, long version) {}

    private final Context context;
    private final Registers registers;
    private final ClockEstimator estimator;
    private final ClockStepper stepper;
    private final Gossiper gossiper;
    private final CloneFilter cloneFilter;
    private final Joiner joiner;
    private final InitClient initClient;
    private final Founder founder;
    private final Directory directory;
    private final ProgressReporter reporter;
    private final MoveDriver driver;
    private final RangeRecovery rangeRecovery;
    private final ResponseChecker responseChecker;
    private final TraceExchange traceExchange;
    private final Set<Hint> recentHints = ConcurrentHashMap.newKeySet();
    private final boolean hasTakenAddress;
    private Scheduler.Timer addressUpdate = Scheduler.Timer.NONE;
    private long nextDrainPingMicros;
    private boolean isStarted;
    private boolean isRemoved;

    /**
     * Loads or creates the node's identity, and raises its incarnation durably.
     *
     * @throws CorruptFileException if a file is damaged
     * @throws IllegalArgumentException if a file has an unknown format version, or the zone has changed
     */
    public Membership(MembershipHost host, MembershipConfig config) {
        Files files = new Files(host.files());
        Identity identity = Identity.startIncarnation(
                files, host.random(), config.descriptor().address(), Registers.hasClusterState(files));
        context = new Context(host, config.descriptor(), identity);
        registers = new Registers(context);
        estimator = new ClockEstimator(context, this::startEngines);
        gossiper = new Gossiper(context, registers, estimator, config.seeds(), this::scheduleAddressUpdate);
        joiner = new Joiner(context, config.seeds(), config.replacedNodeId());
        traceExchange = new TraceExchange(context);
        initClient = new InitClient(context);
        responseChecker = new ResponseChecker(context, gossiper.getTable());
        founder = new Founder(context, registers);
        directory = new Directory(context, registers, gossiper);
        stepper = estimator.createStepper(gossiper::exchangePings, directory::addClockGaps);
        reporter = new ProgressReporter(context, gossiper);
        rangeRecovery = new RangeRecovery(context, registers, gossiper.getTable());
        Register cluster = registers.get(RegisterName.CLUSTER);
        driver = new MoveDriver(context, cluster, gossiper.getTable(), config.maxLearnersPerNode());
        cluster.addListener(value -> installState(ClusterStateCodec.decode(value)));
        if (cluster.getCached().version() > 0) {
            if (context.identity.incarnation() == 1) {
                // The file was missing. Under its new host ID, the node would conclude that it has been removed.
                throw new CorruptFileException(Identity.FILE_NAME);
            }
            ClusterState state = ClusterStateCodec.decode(cluster.getCached());
            Node self = state.findNode(getHostId());
            if (self != null) {
                config.descriptor().findLocationChange(self.descriptor()).ifPresent(message -> {
                    throw new IllegalArgumentException(message);
                });
            }
            context.setRegisteredState(state);
            context.setState(state);
        }
        cloneFilter = new CloneFilter(context, registers, gossiper.getTable(), this::stop);
        ClusterState cached = context.findState();
        Node owner = cached == null ? null : cached.findNode(config.descriptor().address());
        hasTakenAddress = owner != null && !owner.hostId().equals(getHostId());
    }

    /** A decoder for the engines that decodes register commands, which start with 0xF0 or 0xF2, and passes on all others. */
    public static CommandDecoder extendDecoder(CommandDecoder other) {
        return RegisterWrite.extendDecoder(other);
    }

    /** Handles bytes from {@link ControlNetwork#send}. Malformed messages and those of other clusters are dropped. */
    public void receive(byte[] message) {
        start();
        Envelope envelope;
        try {
            envelope = ControlCodec.decode(message);
        } catch (IllegalArgumentException e) {
            return;
        }
        if ((!isRemoved || isNeededWhileDraining(envelope))
                && isAcceptable(envelope)
                && cloneFilter.admitMessage(envelope)) {
            dispatch(envelope);
        }
    }

    /** Gossips this node's status again, which calls {@code onStatusRenewal} on every other node. */
    public void renewStatus() {
        gossiper.renewStatus();
    }

    /** A hint that a connection to {@code nodeId} was refused. Thread-safe. */
    public void onPeerUnreachable(int nodeId) {
        handleHint(new Hint(nodeId, null, 0), () -> gossiper.probe(nodeId));
    }

    /** Implements {@code Host.TopologyRequests}. Thread-safe. */
    public void requestTopology(int nodeId, int epoch) {
        handleHint(new Hint(nodeId, RegisterName.CLUSTER, epoch), () -> {
            if (context.getState().getEpoch() < epoch) {
                gossiper.fetchFrom(nodeId);
            }
        });
    }

    /** Fetches the schema from {@code nodeId}, which has {@code version}, unless any node has just been asked. Thread-safe. */
    public void requestSchema(int nodeId, long version) {
        handleHint(new Hint(0, RegisterName.SCHEMA, version), () -> {
            if (getRegister(RegisterName.SCHEMA).getCached().version() < version) {
                gossiper.fetchFrom(nodeId);
            }
        });
    }

    /**
     * Runs due timers.
     *
     * @return the monotonic time at which the host must poll again
     */
    public long poll() {
        start();
        if (!isRemoved) {
            context.scheduler.runDueTasks();
        }
        return isRemoved ? pingWhileDraining() : context.scheduler.getNextDeadlineMicros();
    }

    /**
     * A removed node runs no timers, but coordinates the requests of its remaining clients. Writes need confirmed time, and schema
     * changes the schema versions of the members. Returns the next deadline.
     */
    private long pingWhileDraining() {
        if (!context.isReady()) {
            return Long.MAX_VALUE;
        }
        if (context.getNowMicros() >= nextDrainPingMicros) {
            nextDrainPingMicros = context.getNowMicros() + DRAIN_PING_INTERVAL_MICROS;
            estimator.getAwaitedNodes().forEach(node -> gossiper.sendPing(node.getAddress()));
            gossiper.pingRandomLiveNode();
        }
        return nextDrainPingMicros;
    }

    private boolean isNeededWhileDraining(Envelope envelope) {
        return envelope.message() instanceof RevisionRequest
                || envelope.message() instanceof RevisionReply
                || envelope.message() instanceof ResponseMessage
                || ((envelope.message() instanceof Pong || envelope.message() instanceof Announcement)
                        && context.isReady());
    }

    /** Thread-safe. */
    public UUID getHostId() {
        return context.identity.hostId();
    }

    /** The address at which this node runs. Thread-safe. */
    public Address getAddress() {
        return context.descriptor.address();
    }

    /** Whether this node runs at {@code address}, or its cluster state registers it there. Thread-safe. */
    public boolean isOwnAddress(Address address) {
        return address.equals(context.descriptor.address()) || address.equals(context.findRegisteredAddress());
    }

    /** Whether this node has started at the address that another member had when it stopped. Thread-safe. */
    public boolean hasTakenAddress() {
        return hasTakenAddress;
    }

    /** The newest known state with the gossiped addresses, or null until this node has joined. Thread-safe. */
    public @Nullable ClusterState getState() {
        return context.findState();
    }

    /** Thread-safe. */
    public ClusterClock getClock() {
        return context.clock;
    }

    /** Thread-safe. */
    public Register getRegister(RegisterName name) {
        return registers.get(name);
    }

    /** The cached version of each register. Thread-safe. */
    public List<Long> getRegisterVersions() {
        return registers.getVersions();
    }

    /** Thread-safe. */
    public NodeHealth getHealth(int nodeId) {
        return gossiper.getTable().getHealth(nodeId);
    }

    /** The report for {@code admin status}, or null until this node has joined. Thread-safe. */
    public @Nullable ClusterReport createReport() {
        ClusterState state = context.findState();
        return state == null ? null : ClusterReporter.createReport(state, gossiper.getTable(), context.clock);
    }

    /** Asks the coordinator of {@code origin} for its response. Without an answer, that is possibly lost. */
    public void fetchResponseStatus(WriteOrigin origin, Consumer<WriteOrigin.ResponseStatus> callback) {
        responseChecker.fetchResponseStatus(origin, callback);
    }

    /** Tells the peers that this node stops with every request answered. Runs {@code callback} once all that are up know it. */
    public void announceDrain(Runnable callback) {
        responseChecker.announceDrain(callback);
    }

    public void fetchTrace(int nodeId, UUID traceId, Consumer<byte[]> callback) {
        traceExchange.fetchTrace(nodeId, traceId, callback);
    }

    /** Founds a cluster on {@code hosts}. It succeeds without a change if they already form one. */
    public void initialize(List<Address> hosts, ClusterParameters parameters, Consumer<AdminResult> callback) {
        initClient.initialize(hosts, parameters, callback);
    }

    /** Starts to move all ranges off a live node, which is then deleted from the directory. */
    public void decommission(int nodeId, Consumer<AdminResult> callback) {
        directory.decommission(nodeId, callback);
    }

    /** Starts to rebuild the ranges of a dead node elsewhere, after which it is deleted from the directory. */
    public void remove(int nodeId, Consumer<AdminResult> callback) {
        directory.remove(nodeId, callback);
    }

    /** Reverses the join, decommission or removal of a node. */
    public void cancel(int nodeId, Consumer<AdminResult> callback) {
        directory.cancel(nodeId, callback);
    }

    /** Applies {@code change} to the cluster's policy, possibly several times until one compare-and-set succeeds. */
    public void updatePolicy(
            UnaryOperator<ClusterPolicy> change, String successMessage, Consumer<AdminResult> callback) {
        directory.updatePolicy(change, successMessage, callback);
    }

    /** Starts the archive with {@code options}, or stops it if they are null. */
    public void setArchive(ArchiveConfig.@Nullable Options options, Consumer<AdminResult> callback) {
        directory.setArchive(options, callback);
    }

    /**
     * Lists the ranges that have no majority without the nodes {@code lostIds}. If {@code acceptedLoss} covers their losses, each of them
     * continues from one survivor, and those nodes are removed.
     */
    public void recoverRanges(NodeSet lostIds, AcceptedLoss acceptedLoss, Consumer<LossReport> callback) {
        rangeRecovery.recoverRanges(lostIds, acceptedLoss, callback);
    }

    /** Describes or takes a step of cluster time to {@code targetMicros}, or to calendar time. */
    public void stepClock(OptionalLong targetMicros, StepMode mode, Consumer<AdminResult> callback) {
        stepper.stepClock(targetMicros, mode, callback);
    }

    /** Runs with the first input, so that the constructor calls no listener. */
    private void start() {
        if (!isStarted) {
            isStarted = true;
            ClusterState state = context.findState();
            if (state != null) {
                applyState(state, true);
            }
            context.scheduler.defer(joiner::requestJoin);
        }
    }

    private void installState(ClusterState state) {
        boolean isFirst = context.findState() == null;
        context.setRegisteredState(state);
        applyState(state, isFirst);
    }

    private void applyState(ClusterState registered, boolean isFirst) {
        gossiper.onStateChange(registered);
        ClusterState state = gossiper.getTable().applyNewAddresses(registered);
        context.setState(state);
        estimator.onStateChange(state);
        stepper.scheduleCompletionIfAnnounced();
        if (isRemoved) {
            // While the node drains its clients, its engines still coordinate, which a stale epoch would prevent.
            if (context.isReady()) {
                context.host.listener().onStateChange(state);
            }
            return;
        }
        if (context.isReady()) {
            context.host.listener().onStateChange(state);
            driver.onStateChange(state);
            reporter.answerDrivers();
        }
        if (state.findNode(context.getNodeId()) == null || state.topology().isLost(context.getNodeId())) {
            stop();
        } else if (isFirst) {
            gossiper.start();
        }
    }

    private void scheduleAddressUpdate() {
        if (!addressUpdate.isScheduled()) {
            addressUpdate = context.scheduler.schedule(0, this::updateAddresses);
        }
    }

    private void updateAddresses() {
        ClusterState state = gossiper.getTable().applyNewAddresses(context.getRegisteredState());
        if (!state.nodes().equals(context.getState().nodes())) {
            context.setState(state);
            gossiper.onStateChange(context.getRegisteredState());
            if (context.isReady()) {
                context.host.listener().onStateChange(state);
            }
        }
    }

    private void stop() {
        if (!isRemoved) {
            isRemoved = true;
            context.host.listener().onRemoved();
        }
    }

    private void startEngines() {
        ClusterState state = context.getState();
        context.markReady();
        context.host.listener().onReady(state, context.getNodeId(), context.identity.incarnation());
        registers.startPeriodicRefresh();
        driver.onStateChange(state);
    }

    private void handleHint(Hint hint, Runnable task) {
        if (recentHints.add(hint)) {
            context.host.executor().execute(() -> {
                if (isRemoved) {
                    recentHints.remove(hint); // No timer runs any more.
                } else {
                    context.scheduler.schedule(HINT_INTERVAL_MICROS, () -> recentHints.remove(hint));
                }
                if (context.isReady() && (!isRemoved || hint.register() != null)) {
                    task.run();
                }
            });
        }
    }

    /** Only founding and joining cross the boundary of a cluster. */
    private boolean isAcceptable(Envelope envelope) {
        ClusterState state = context.findState();
        boolean isSameCluster = state != null && state.clusterId().equals(envelope.clusterId());
        return switch (envelope.message()) {
            case InitRequest _, InitReply _, IdentityRequest _, IdentityReply _ -> true;
            case JoinRequest _ -> isSameCluster || (state != null && envelope.clusterId() == null);
            case RevisionReply _, JoinRefusal _, Ping _ -> isSameCluster || state == null;
            default -> isSameCluster;
        };
    }

    private void dispatch(Envelope envelope) {
        ClusterState state = context.findState();
        if (state != null
                && state.clusterId().equals(envelope.clusterId())
                && state.topology().isLost(envelope.nodeId())) {
            // Its registers may have versions that the cluster has since reused. The state makes it stop.
            if (envelope.message() instanceof Ping) {
                context.send(envelope.address(), registers.createReply(List.of()));
            }
            return;
        }
        switch (envelope.message()) {
            case Ping _ when context.findState() == null -> founder.onEarlyPing(envelope);
            case Ping ping -> gossiper.onPing(envelope, ping);
            case PingRequest _ -> gossiper.sendPing(envelope.address());
            case Pong pong -> gossiper.onPong(envelope, pong);
            case Retired _ -> {}
            case Announcement announcement -> gossiper.onAnnouncement(envelope, announcement);
            case RevisionRequest request -> context.send(envelope.address(), registers.createReply(request.versions()));
            case RevisionReply reply -> registers.apply(reply);
            case JoinRequest request -> directory.onJoinRequest(envelope, request);
            case JoinRefusal refusal
            when refusal.isRemoved() && refusal.hostId().equals(getHostId()) -> stop();
            case JoinRefusal refusal -> joiner.onRefusal(refusal);
            case ProgressRequest request -> reporter.onRequest(envelope, request);
            case ProgressReply reply -> driver.onReply(envelope, reply);
            case SurveyRequest request -> rangeRecovery.onRequest(envelope, request);
            case SurveyReply reply -> rangeRecovery.onReply(envelope, reply);
            case InitRequest request -> founder.onRequest(envelope, request);
            case TraceRequest request -> traceExchange.onRequest(envelope, request);
            case TraceReply reply -> traceExchange.onReply(reply);
            case InitReply reply -> initClient.onReply(reply);
            case ResponseMessage message -> responseChecker.onMessage(envelope, message);
            case IdentityRequest request -> founder.onIdentityRequest(envelope, request);
            case IdentityReply reply -> {
                founder.onIdentityReply(envelope, reply);
                joiner.onIdentityReply(envelope, reply);
            }
        }
    }
}

package io.rondo.simulator.ring;

import io.rondo.membership.Membership;
import io.rondo.membership.MembershipConfig;
import io.rondo.membership.host.FileStore;
import io.rondo.membership.host.MembershipHost;
import io.rondo.membership.host.MembershipListener;
import io.rondo.membership.host.SystemClock;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.protocol.Engine;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.ring.RangeStatus;
import io.rondo.protocol.row.Span;
import io.rondo.simulator.cluster.EngineLoop;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NodeContext;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.cluster.Packet;
import io.rondo.simulator.cluster.TaskLoop;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Trace;
import io.rondo.simulator.cql.CqlWorkload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the production {@link Membership} of one process, and connects it to the process's engines. */
public final class MembershipNode implements MembershipListener, SystemClock, FileStore, Database {
    /** The payload of a membership packet. */
    private record ControlMessage(byte[] bytes) {}

    private record ClockSummary(long lagMillis, boolean isConfirmed, boolean isSettled) {}

    private final MembershipRing ring;
    private final NodeProcess process;
    private final Machine machine;
    private final Environment environment;
    private final TaskLoop thread;
    private final Membership membership;
    private final List<Address> seeds;
    private Function<WriteOrigin, CompletableFuture<ResponseStatus>> responseStatusSource =
            _ -> CompletableFuture.completedFuture(ResponseStatus.SENT);
    private @Nullable DiskCheck diskCheck;
    private @Nullable ClockSummary tracedClock;

    MembershipNode(MembershipRing ring, NodeProcess process, MembershipConfig config) {
        this.ring = ring;
        this.process = process;
        this.machine = process.getMachine();
        this.environment = process.getCluster().getEnvironment();
        this.thread = new TaskLoop(process, this::poll);
        MembershipHost host = new MembershipHost(
                thread::execute,
                thread::execute,
                this,
                environment.random().split(),
                this::send,
                this,
                this,
                callback -> process.runAfterTopologies(() -> collectStatuses(callback)),
                this);
        this.seeds = config.seeds();
        this.membership = new Membership(host, config);
        thread.execute(() -> {});
    }

    boolean hasUsableClock() {
        return membership.getClock().isConfirmed() && membership.getClock().isSettled();
    }

    public Membership getMembership() {
        return membership;
    }

    /** Sets what answers the peers that ask about a response of this node to a client. */
    public void setResponseStatusSource(Function<WriteOrigin, CompletableFuture<ResponseStatus>> source) {
        responseStatusSource = source;
    }

    @Override
    public void fetchResponseStatus(WriteOrigin origin, Consumer<ResponseStatus> callback) {
        var _ = responseStatusSource.apply(origin).thenAcceptAsync(callback, thread::execute);
    }

    public NodeProcess getProcess() {
        return process;
    }

    @Nullable
    ClusterState getState() {
        return membership.getState();
    }

    @Nullable
    DiskCheck getDiskCheck() {
        return diskCheck;
    }

    /** The addresses that this node can know: its seeds, and those in its cached state. */
    Stream<Address> getKnownAddresses() {
        return Stream.concat(
                seeds.stream(),
                Stream.ofNullable(getState())
                        .flatMap(state -> state.nodes().stream().map(Node::getAddress)));
    }

    public void execute(Consumer<Membership> task) {
        thread.execute(() -> task.accept(membership));
    }

    @Override
    public void onReady(ClusterState state, int nodeId, int incarnation) {
        ring.onState(state);
        NodeContext context = new NodeContext(
                nodeId,
                incarnation,
                membership.getClock(),
                Membership.extendDecoder(CqlWorkload::decodeCommand),
                membership::requestTopology,
                membership::onPeerUnreachable);
        diskCheck = new DiskCheck(ring, this, context);
        diskCheck.start();
    }

    @Override
    public void onStateChange(ClusterState state) {
        ring.onState(state);
        process.setTopology(state.topology());
    }

    @Override
    public void onLivenessChange(Node node, boolean isUp) {
        environment.trace().log(machine, "sees node, up:", node.id(), isUp);
    }

    @Override
    public void onRemoved() {
        process.getCluster().countEvent(RingEvent.NODE_DELETED, 1);
        process.schedule(0, () -> machine.setEnabled(false));
    }

    @Override
    public void onWarning(String message) {
        environment.trace().log(machine, "warns:", message);
    }

    @Override
    public long getWallMicros() {
        return machine.getWallMicros();
    }

    @Override
    public long getMonotonicMicros() {
        return process.getMonotonicMicros();
    }

    @Override
    public String getBootId() {
        return Integer.toString(machine.getBootCount());
    }

    @Override
    public long getSuspendedMicros() {
        return 0;
    }

    @Override
    public long getUptimeMicros() {
        return environment.getNowMicros();
    }

    @Override
    public byte @Nullable [] read(String name) {
        return machine.getDataDirectory().files().get(name);
    }

    @Override
    public void write(String name, byte[] contents) {
        machine.getDataDirectory().files().put(name, contents);
    }

    @Override
    public void submit(Command command, Callback<byte[]> callback) {
        route(command.getTokens()[0], callback, engine -> engine.submit(command, callback));
    }

    @Override
    public void read(List<Span> spans, Callback<ReadResult> callback) {
        route(spans.getFirst().getFirstToken(), callback, engine -> engine.read(spans, callback));
    }

    private void route(long token, Callback<?> callback, Consumer<Engine> request) {
        if (process.isServing()) {
            process.getLoop(token).execute(request);
        } else {
            callback.onFailure(Failure.UNAVAILABLE);
        }
    }

    private long poll() {
        ring.timeChecker.checkClock(
                machine, membership.getClock(), ring.getFoundingOffsetMicros(), environment.getNowMicros());
        long deadlineMicros = membership.poll();
        traceClockChange();
        return deadlineMicros;
    }

    private void traceClockChange() {
        ClusterClock clock = membership.getClock();
        long lagMicros = Trace.START_WALL_MICROS
                + ring.getFoundingOffsetMicros()
                + environment.getNowMicros()
                - clock.getClusterMicros();
        ClockSummary summary = new ClockSummary(lagMicros / 100_000 * 100, clock.isConfirmed(), clock.isSettled());
        if (clock.isTrusted() && !summary.equals(tracedClock)) {
            tracedClock = summary;
            environment.trace().log(machine, "has", summary);
        }
    }

    private void collectStatuses(Consumer<List<RangeStatus>> callback) {
        if (!process.isServing()) {
            process.schedule(environment.parameters().getRoundMicros(), () -> collectStatuses(callback));
            return;
        }
        List<List<RangeStatus>> statuses = new ArrayList<>();
        for (EngineLoop loop : process.getLoops()) {
            loop.execute(_ -> {
                statuses.add(loop.reportRangeStatuses());
                if (statuses.size() == process.getLoops().size()) {
                    callback.accept(statuses.stream().flatMap(List::stream).toList());
                }
            });
        }
    }

    private void send(Address address, byte[] message) {
        Machine receiver = MembershipRing.findMachine(process.getCluster(), address);
        if (receiver == null) {
            return;
        }
        process.getCluster().reportStep(machine, ControlMessage.class);
        process.getCluster().getNetwork().send(new Packet(machine, receiver, new ControlMessage(message)), () -> {
            MembershipNode node = ring.findNode(receiver);
            if (node != null) {
                node.execute(peer -> peer.receive(message));
            }
        });
    }
}

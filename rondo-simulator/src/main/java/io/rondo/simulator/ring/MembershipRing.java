package io.rondo.simulator.ring;

import static java.util.Objects.requireNonNull;

import io.rondo.membership.MembershipConfig;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterParameters;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.protocol.message.HealthReport;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.message.Ping;
import io.rondo.protocol.message.Pong;
import io.rondo.protocol.message.Probe;
import io.rondo.protocol.message.ProbeReply;
import io.rondo.protocol.ring.ArchiveConfig;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Topology;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.cluster.ControlPlane;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Parameters;
import io.rondo.simulator.core.Trace;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The production control plane: gossip, the cluster clock, the metadata registers and range moves. */
public final class MembershipRing implements ControlPlane {
    private static final int ZONE_COUNT = 3;
    private static final int MAX_ARCHIVE_ATTEMPTS = 30;
    private static final String HOST = "machine";

    final ClusterTimeChecker timeChecker = new ClusterTimeChecker();
    private final Environment environment;
    private final Map<Machine, MembershipNode> nodes = new LinkedHashMap<>();
    private final Set<List<Integer>> formerHoldings = new HashSet<>();
    private Consumer<MembershipNode> startListener = _ -> {};
    private @Nullable ClusterState state;
    private long foundingOffsetMicros;

    public MembershipRing(Environment environment) {
        this.environment = environment;
    }

    /** Sets the receiver of the node of each process that starts. */
    public void setStartListener(Consumer<MembershipNode> listener) {
        startListener = listener;
    }

    public static int getZone(Machine machine) {
        return machine.getNumber() % ZONE_COUNT;
    }

    /** Null if {@code address} is vacated. */
    static @Nullable Machine findMachine(Cluster cluster, Address address) {
        return address.isVacated() ? null : cluster.getMachines().get(address.port() - 1);
    }

    /** Founds the cluster on the machines of {@code cluster}, and waits until all of them serve. */
    public void initialize(Cluster cluster) {
        foundingOffsetMicros =
                cluster.getMachines().getFirst().getWallMicros() - environment.getNowMicros() - Trace.START_WALL_MICROS;
        Parameters parameters = environment.parameters();
        List<Address> hosts =
                cluster.getMachines().stream().map(MembershipRing::getAddress).toList();
        ClusterParameters clusterParameters = new ClusterParameters(
                parameters.replicationFactor(), parameters.ranges().dataRangeCount());
        nodes.values()
                .iterator()
                .next()
                .execute(membership -> membership.initialize(
                        hosts,
                        clusterParameters,
                        result -> Invariant.PROGRESS.require(result.isAccepted(), "initialize: %s", result)));
        boolean isServing = environment
                .queue()
                .runUntil(
                        () -> cluster.getServingProcesses().size() == hosts.size(),
                        parameters.getProgressTimeoutMicros());
        Invariant.PROGRESS.require(isServing, "the founding nodes do not start");
    }

    @Override
    public void onProcessStart(NodeProcess process) {
        Machine machine = process.getMachine();
        NodeDescriptor descriptor = new NodeDescriptor(getAddress(machine), 1, 1, "zone" + getZone(machine));
        List<Address> seeds = process.getCluster().getMachines().stream()
                .map(MembershipRing::getAddress)
                .toList();
        int maxLearnersPerNode =
                environment.random().choose(List.of(1, MembershipConfig.DEFAULT_MAX_LEARNERS_PER_NODE));
        MembershipNode node =
                new MembershipNode(this, process, new MembershipConfig(descriptor, seeds, 0, maxLearnersPerNode));
        nodes.put(machine, node);
        startListener.accept(node);
    }

    @Override
    public Topology getTopology() {
        return getState().topology();
    }

    @Override
    public void setArchive(Cluster cluster, ArchiveConfig.@Nullable Options options) {
        BooleanSupplier isKnown = () -> (getTopology().archive() == null) == (options == null)
                && getRunningNodes().stream()
                        .filter(node -> getState().findNode(node.getProcess().getNodeId()) != null)
                        .allMatch(node ->
                                (requireNonNull(node.getState()).topology().archive() == null) == (options == null));
        for (int attempt = 0;
                !environment
                        .queue()
                        .runUntil(
                                isKnown,
                                attempt * environment.parameters().settings().requestTimeoutMicros());
                attempt++) {
            Invariant.PROGRESS.require(attempt < MAX_ARCHIVE_ATTEMPTS, "the archive does not change to %s", options);
            environment
                    .random()
                    .choose(getRunningNodes())
                    .execute(membership -> membership.setArchive(options, _ -> {}));
        }
    }

    /** Also requires that the running nodes are exactly those of the directory, and that all know the newest state. */
    @Override
    public boolean isSettled() {
        ClusterState newest = getState();
        if (!newest.isStable()) {
            return false;
        }
        List<MembershipNode> running = getRunningNodes();
        return running.size() == newest.nodes().size()
                && running.stream()
                        .allMatch(node -> newest.findNode(node.getProcess().getNodeId()) != null
                                && node.hasUsableClock()
                                && requireNonNull(node.getState()).getEpoch() == newest.getEpoch());
    }

    /** The metadata replicas read the registers every few seconds. */
    @Override
    public boolean isPeriodic(Message message) {
        return message instanceof Probe
                || message instanceof ProbeReply
                || message instanceof Ping
                || message instanceof HealthReport
                || message instanceof Pong;
    }

    /** The newest state that any node has known. */
    ClusterState getState() {
        return requireNonNull(state);
    }

    /** Whether both nodes are replicas of one range, before and after any move. */
    boolean sharesRange(int firstNodeId, int secondNodeId) {
        return getTopology().placements().stream()
                .anyMatch(placement -> Stream.of(placement.source(), placement.target())
                        .allMatch(replicas -> replicas.contains(firstNodeId) && replicas.contains(secondNodeId)));
    }

    long getFoundingOffsetMicros() {
        return foundingOffsetMicros;
    }

    List<MembershipNode> getRunningNodes() {
        return nodes.values().stream()
                .filter(node -> node.getProcess().isAlive())
                .toList();
    }

    @Nullable
    MembershipNode findNode(Machine machine) {
        MembershipNode node = nodes.get(machine);
        return node != null && node.getProcess().isAlive() ? node : null;
    }

    /** Asks the first node to decommission {@code nodeId}, which it must accept. */
    public void decommissionNode(int nodeId) {
        nodes.values()
                .iterator()
                .next()
                .execute(membership -> membership.decommission(
                        nodeId, result -> Invariant.PROGRESS.require(result.isAccepted(), "decommission: %s", result)));
    }

    void onState(ClusterState newState) {
        if (state == null || newState.getEpoch() > state.getEpoch()) {
            environment.trace().log("ring", "has epoch, nodes:", newState.getEpoch(), describeNodes(newState));
            for (int range = 0;
                    state != null && range < newState.topology().placements().size();
                    range++) {
                countTransition(
                        range,
                        state.topology().getPlacement(range),
                        newState.topology().getPlacement(range));
            }
            Invariant.REPLICATION_FACTOR.require(
                    newState.topology().placements().stream()
                            .allMatch(placement -> placement.target().size() >= newState.replicationFactor()),
                    "epoch %d has the placements %s",
                    newState.getEpoch(),
                    newState.topology().placements());
            state = newState;
        } else if (newState.getEpoch() == state.getEpoch()) {
            Invariant.AGREEMENT.require(
                    newState.topology().equals(state.topology())
                            && newState.nodes().equals(state.nodes()),
                    "epoch %d has two states",
                    newState.getEpoch());
        }
    }

    @Override
    public String toString() {
        return describeNodes(getState()) + ", running "
                + getRunningNodes().stream()
                        .map(node -> node.getProcess().getNodeId())
                        .toList() + ", moving "
                + getTopology().placements().stream()
                        .filter(placement -> placement.phase() != Placement.Phase.STABLE)
                        .toList();
    }

    private void countTransition(int range, Placement previous, Placement next) {
        Cluster cluster = nodes.values().iterator().next().getProcess().getCluster();
        if (previous.phase() == Placement.Phase.JOINT && next.phase() != Placement.Phase.JOINT) {
            boolean isCancelled =
                    next.phase() != Placement.Phase.CLEANUP && next.source().equals(previous.source());
            cluster.countEvent(isCancelled ? RingEvent.JOINT_PHASE_CANCELLED : RingEvent.MOVE_FINISHED, 1);
        }
        previous.source().union(previous.target()).stream()
                .filter(nodeId -> !next.isHolder(nodeId))
                .forEach(nodeId -> formerHoldings.add(List.of(range, nodeId)));
        next.target().stream()
                .filter(nodeId -> formerHoldings.remove(List.of(range, nodeId)))
                .forEach(_ -> cluster.countEvent(RingEvent.RANGE_RETURNED, 1));
    }

    private static List<String> describeNodes(ClusterState state) {
        return state.nodes().stream()
                .map(node -> "n" + node.id() + "@m" + node.getAddress().port() + " " + node.state())
                .toList();
    }

    private static Address getAddress(Machine machine) {
        return new Address(HOST, machine.getNumber());
    }
}

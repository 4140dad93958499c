package io.rondo.membership.state;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Topology;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable value of the cluster register. Its version is the topology epoch.
 *
 * @param nextNodeId above every node ID that was ever assigned
 * @param nodes ordered by ID. A {@link NodeState#REMOVING} node may share its address with its replacement.
 * @param departedHostIds the hosts that left most recently, oldest first, whose delayed join requests are refused
 * @param drainingRelease the lowest release of the nodes that have just left and may still drain their clients, if that is an earlier one
 * @param departures the most recent ones, oldest first. Releases before 0.6.0 omit them from the states that they write.
 */
public record ClusterState(
        UUID clusterId,
        int replicationFactor,
        int nextNodeId,
        List<Node> nodes,
        List<UUID> departedHostIds,
        Topology topology,
        Plan plan,
        OptionalInt drainingRelease,
        List<Departure> departures,
        ClusterPolicy policy) {

    private static final int TIME_BASED_UUID_VERSION = 7;

    public ClusterState(
            UUID clusterId,
            int replicationFactor,
            int nextNodeId,
            List<Node> nodes,
            List<UUID> departedHostIds,
            Topology topology,
            Plan plan) {
        this(
                clusterId,
                replicationFactor,
                nextNodeId,
                nodes,
                departedHostIds,
                topology,
                plan,
                OptionalInt.empty(),
                List.of(),
                ClusterPolicy.EMPTY);
    }

    /** A version 7 UUID with the time {@code foundingMicros}. */
    public static UUID createClusterId(long foundingMicros, RandomGenerator random) {
        return new UUID(
                Math.max(0, foundingMicros / 1000) << 16 | TIME_BASED_UUID_VERSION << 12 | random.nextLong() >>> 52,
                Long.MIN_VALUE | random.nextLong() >>> 2);
    }

    /** The founder's wall clock at the founding, or 0 if it ran release 0.5.0 or earlier. */
    public long getFoundingMicros() {
        return getFoundingMicros(clusterId);
    }

    public static long getFoundingMicros(UUID clusterId) {
        return clusterId.version() == TIME_BASED_UUID_VERSION ? (clusterId.getMostSignificantBits() >>> 16) * 1000 : 0;
    }

    public int getEpoch() {
        return topology.epoch();
    }

    public FeatureLevel getFeatureLevel() {
        return topology.featureLevel();
    }

    public ClusterParameters getParameters() {
        return new ClusterParameters(replicationFactor, topology.ranges().dataRangeCount());
    }

    public Placement getMetadataPlacement() {
        return topology.getPlacement(topology.ranges().getMetadataRange());
    }

    /** Whether every node is active and no move remains. */
    public boolean isStable() {
        return nodes.stream().allMatch(node -> node.state() == NodeState.ACTIVE)
                && Move.countRemaining(topology.placements(), plan.goals()) == 0;
    }

    /** The nodes that hold no range, and leave by request while an archive runs. They stay until they have uploaded their part of its log. */
    public List<Node> listUploadingLeavers() {
        return nodes.stream()
                .filter(node -> topology.archive() != null
                        && (node.state() == NodeState.LEAVING || node.state() == NodeState.CANCELLED))
                .filter(node -> topology.placements().stream()
                        .noneMatch(placement -> placement.source().contains(node.id())
                                || placement.target().contains(node.id())))
                .toList();
    }

    /** Whether a member, or a node that still drains, last registered with a release before {@code release}. */
    public boolean hasReleaseBefore(int release) {
        return drainingRelease.orElse(release) < release
                || nodes.stream().anyMatch(node -> node.descriptor().release() < release);
    }

    public ClusterState withNodes(List<Node> newNodes) {
        return new ClusterState(
                clusterId,
                replicationFactor,
                nextNodeId,
                newNodes,
                departedHostIds,
                topology,
                plan,
                drainingRelease,
                departures,
                policy);
    }

    /** The finished share of the plan's moves while any node is joining, and otherwise 1. */
    public double getJoinProgress() {
        if (nodes.stream().noneMatch(node -> node.state() == NodeState.JOINING)) {
            return 1;
        }
        int remainingCount = Move.countRemaining(topology.placements(), plan.goals());
        return Math.max(0, 1 - (double) remainingCount / Math.max(1, plan.moveCount()));
    }

    public @Nullable Node findNode(int nodeId) {
        int low = 0;
        int high = nodes.size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            Node node = nodes.get(middle);
            if (node.id() == nodeId) {
                return node;
            } else if (node.id() < nodeId) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return null;
    }

    public @Nullable Node findNode(UUID hostId) {
        return nodes.stream()
                .filter(node -> node.hostId().equals(hostId))
                .findFirst()
                .orElse(null);
    }

    /** The newest node at {@code address}. */
    public @Nullable Node findNode(Address address) {
        return nodes.reversed().stream()
                .filter(node -> node.getAddress().equals(address))
                .findFirst()
                .orElse(null);
    }

    /** The ID of the newest member at {@code address}, or else of the node that has most recently left from it. */
    public OptionalInt findLastNodeId(Address address) {
        Node node = findNode(address);
        return node != null
                ? OptionalInt.of(node.id())
                : departures.reversed().stream()
                        .filter(departure -> departure.address().equals(address))
                        .mapToInt(Departure::nodeId)
                        .findFirst();
    }

    /** The address of a member, or of a node that has recently left. */
    public @Nullable Address findLastAddress(int nodeId) {
        Node node = findNode(nodeId);
        return node != null
                ? node.getAddress()
                : departures.stream()
                        .filter(departure -> departure.nodeId() == nodeId)
                        .map(Departure::address)
                        .findFirst()
                        .orElse(null);
    }

    public Node getNode(int nodeId) {
        return requireNonNull(findNode(nodeId), () -> "node " + nodeId + " is not in epoch " + getEpoch());
    }

    /**
     * The ranges that {@code node} is to replicate and does not yet. Until its join is planned, they are estimated as those of
     * the nodes of its zone that are being removed.
     */
    public IntStream findMissingRanges(Node node) {
        FailureDomains domains = FailureDomains.of(nodes);
        IntPredicate isPredecessor = nodeId -> node.state() == NodeState.PENDING
                && getNode(nodeId).state() == NodeState.REMOVING
                && domains.getDomain(getNode(nodeId)).equals(domains.getDomain(node));
        return IntStream.range(0, topology.ranges().getCount())
                .filter(range -> !topology.getPlacement(range).source().contains(node.id()))
                .filter(range -> plan.goals().get(range).contains(node.id())
                        || getReplicas(range).stream().anyMatch(isPredecessor));
    }

    /** The replicas that serve {@code range}: the source set of a move until its joint phase has ended. */
    public NodeSet getReplicas(int range) {
        Placement placement = topology.getPlacement(range);
        return placement.phase() == Placement.Phase.CLEANUP ? placement.target() : placement.source();
    }
}

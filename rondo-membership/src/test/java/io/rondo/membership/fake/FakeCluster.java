package io.rondo.membership.fake;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.Membership;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterParameters;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.NodeDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Memberships on a simulated network, with a {@link FakeDatabase} and {@link FakeEngines} in place of the protocol. */
public final class FakeCluster {
    public static final long SECOND = 1_000_000;
    public static final int MAX_LEARNERS_PER_NODE = 8;
    public static final ClusterParameters PARAMETERS = new ClusterParameters(3, 128);

    private static final long START_MICROS = 1_800_000_000L * SECOND;
    private static final long STEP_MICROS = 10_000;

    public final EventQueue events;
    public final SplittableRandom random;
    public final FakeDatabase database;
    public final TransitionChecker checker = new TransitionChecker();
    public final List<FakeNode> nodes = new ArrayList<>();
    /** These reach each other, but neither the other nodes nor the database. */
    public final Set<FakeNode> isolatedNodes = new HashSet<>();

    public BiPredicate<FakeNode, FakeNode> isLinkCut = (sender, receiver) -> false;
    public double lossProbability;
    public long minDelayMicros = 500;
    public long maxDelayMicros = 1500;
    public long messageCount;
    public long byteCount;

    private final Map<Address, FakeNode> nodesByAddress;
    private final String hostPrefix;

    public FakeCluster(long seed) {
        this(seed, new EventQueue(), new HashMap<>(), "host");
    }

    private FakeCluster(long seed, EventQueue events, Map<Address, FakeNode> nodesByAddress, String hostPrefix) {
        this.events = events;
        this.nodesByAddress = nodesByAddress;
        this.hostPrefix = hostPrefix;
        random = new SplittableRandom(seed);
        database = new FakeDatabase(events, random.split());
    }

    /** A serving cluster of {@code nodeCount} nodes in three zones. */
    public static FakeCluster start(int nodeCount) {
        FakeCluster cluster = new FakeCluster(nodeCount);
        cluster.addNodes(nodeCount, 3);
        cluster.initializeAndWait(PARAMETERS);
        return cluster;
    }

    /** A stopped cluster on copies of all disks, at other addresses of the same network. */
    public FakeCluster createClone() {
        FakeCluster clone = new FakeCluster(random.nextLong(), events, nodesByAddress, "clone");
        clone.database.rows.putAll(database.rows);
        for (FakeNode node : nodes) {
            clone.addStoppedNode(node.descriptor.zone()).files.putAll(node.files);
        }
        return clone;
    }

    /** Starts empty nodes, with zones in rotation. */
    public List<FakeNode> addNodes(int count, int zoneCount) {
        List<FakeNode> added = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            added.add(addStoppedNode("z" + (nodes.size() % zoneCount + 1)));
        }
        added.forEach(FakeNode::start);
        return added;
    }

    public FakeNode addStoppedNode(String zone) {
        Address address = new Address(hostPrefix + (nodes.size() + 1), 7000);
        FakeNode node = new FakeNode(this, new NodeDescriptor(address, 9042, 9180, zone));
        nodes.add(node);
        nodesByAddress.put(address, node);
        return node;
    }

    public static NodeDescriptor describeNode(Address address, String datacenter, String zone, double weight) {
        return new NodeDescriptor(address, 9042, 9180, zone, NodeDescriptor.CURRENT_RELEASE, null, datacenter, weight);
    }

    public FakeNode addStoppedNode(String datacenter, String zone, double weight) {
        FakeNode node = addStoppedNode(zone);
        node.descriptor = describeNode(node.getAddress(), datacenter, zone, weight);
        return node;
    }

    public void moveNode(FakeNode node, Address address) {
        nodesByAddress.remove(node.getAddress(), node);
        node.descriptor = new NodeDescriptor(address, 9042, 9180, node.descriptor.zone());
        nodesByAddress.put(address, node);
    }

    /** The node that was started as the {@code number}th, from 1. */
    public FakeNode getNode(int number) {
        return nodes.get(number - 1);
    }

    public List<FakeNode> getRunningNodes() {
        return nodes.stream().filter(FakeNode::isRunning).toList();
    }

    public List<Address> getAddresses() {
        return nodes.stream().map(FakeNode::getAddress).toList();
    }

    public ClusterState getNewestState() {
        return checker.states.lastEntry().getValue();
    }

    public long getTrueMicros() {
        return START_MICROS + events.getNowMicros();
    }

    public AdminResult initialize(FakeNode node, ClusterParameters parameters) {
        return request(node, (membership, callback) -> membership.initialize(getAddresses(), parameters, callback));
    }

    public void initializeAndWait(ClusterParameters parameters) {
        assertThat(initialize(nodes.getLast(), parameters).isAccepted()).isTrue();
        waitUntilStable();
    }

    public AdminResult request(FakeNode node, BiConsumer<Membership, Consumer<AdminResult>> operation) {
        List<AdminResult> results = new ArrayList<>();
        node.run(() -> operation.accept(node.membership, results::add));
        waitUntil(20 * SECOND, () -> !results.isEmpty());
        assertThat(results).hasSize(1);
        return results.getFirst();
    }

    /** Waits until every running node serves, sees all others as up, and has the newest state, which is stable. */
    public void waitUntilStable() {
        waitUntil(300 * SECOND, () -> {
            List<FakeNode> running = getRunningNodes();
            return running.stream()
                            .allMatch(node -> node.isReady()
                                    && node.membership.getState().getEpoch()
                                            == getNewestState().getEpoch())
                    && getNewestState().isStable()
                    && running.stream()
                            .allMatch(node -> running.stream()
                                    .allMatch(peer -> node.membership
                                            .getHealth(peer.nodeId)
                                            .isUp()));
        });
    }

    /** Waits until the directory describes every running node as it is configured, and the cluster is stable. */
    public void waitUntilRegistered() {
        waitUntil(
                60 * SECOND,
                () -> getRunningNodes().stream()
                        .allMatch(node -> node.isReady()
                                && getNewestState()
                                        .getNode(node.nodeId)
                                        .descriptor()
                                        .equals(node.descriptor)));
        waitUntilStable();
    }

    /** Returns the time that it took. */
    public long waitUntil(long timeoutMicros, BooleanSupplier condition) {
        long startMicros = events.getNowMicros();
        while (!condition.getAsBoolean()) {
            assertThat(events.getNowMicros() - startMicros)
                    .as("time waited for the condition")
                    .isLessThan(timeoutMicros);
            events.runFor(STEP_MICROS);
        }
        return events.getNowMicros() - startMicros;
    }

    List<Address> getSeeds() {
        return nodes.stream().limit(3).map(FakeNode::getAddress).toList();
    }

    void send(FakeNode sender, Address address, byte[] message) {
        messageCount++;
        byteCount += message.length;
        FakeNode receiver = nodesByAddress.get(address);
        if (receiver == null
                || isolatedNodes.contains(sender) != isolatedNodes.contains(receiver)
                || isLinkCut.test(sender, receiver)) {
            return;
        }
        // As many messages are duplicated as are lost.
        double draw = random.nextDouble();
        int copyCount = draw < lossProbability ? 0 : draw < 2 * lossProbability ? 2 : 1;
        for (int copy = 0; copy < copyCount; copy++) {
            events.schedule(
                    random.nextLong(minDelayMicros, maxDelayMicros + 1),
                    () -> receiver.run(() -> receiver.membership.receive(message)));
        }
    }
}

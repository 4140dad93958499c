package io.rondo.membership.gossip;

import io.rondo.membership.clock.ClockEstimator;
import io.rondo.membership.clock.WallJumpCheck;
import io.rondo.membership.clock.WallJumpCheck.Origins;
import io.rondo.membership.message.ControlMessage.Announcement;
import io.rondo.membership.message.ControlMessage.Ping;
import io.rondo.membership.message.ControlMessage.PingRequest;
import io.rondo.membership.message.ControlMessage.Pong;
import io.rondo.membership.message.ControlMessage.RevisionRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.message.NodeStatus;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.register.Registers;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.protocol.runtime.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Pings the node's neighbors once a second, which detects failures, samples clocks and repairs lost announcements.
 * Changes are flooded at once: statuses themselves, and of registers only the versions, so that each node fetches a
 * patch once.
 */
public final class Gossiper {
    private static final long PING_INTERVAL_MICROS = 1_000_000;
    private static final long UNSETTLED_PING_INTERVAL_MICROS = 200_000;
    private static final long SUSPENSION_CHECK_INTERVAL_MICROS = 250_000;
    private static final long PING_TIMEOUT_MICROS = 2_500_000;
    private static final long HINTED_PING_TIMEOUT_MICROS = 500_000;
    private static final long ANNOUNCEMENT_DELAY_MICROS = 20_000;
    private static final long FETCH_TIMEOUT_MICROS = 200_000;

    private final Context context;
    private final Registers registers;
    private final ClockEstimator estimator;
    private final List<Address> seeds;
    private final StatusTable table;
    private final Map<Integer, NodeStatus> unannouncedStatuses = new TreeMap<>();
    private final Map<Integer, Scheduler.Timer> pingTimeouts = new HashMap<>();
    private final Map<Integer, Scheduler.Timer> hintTimeouts = new HashMap<>();

    /** Added to the time in each ping, so that the answer to a ping of an earlier process does not pass for a recent one. */
    private final long pingOffsetMicros;

    private @Nullable List<Node> neighbors;
    private Scheduler.Timer announcementTimer = Scheduler.Timer.NONE;
    private List<Long> requestedVersions = List.of();
    private long fetchDeadlineMicros;

    /** @param onAddressChange runs when {@link StatusTable#applyNewAddresses} may give another result */
    public Gossiper(
            Context context,
            Registers registers,
            ClockEstimator estimator,
            List<Address> seeds,
            Runnable onAddressChange) {
        this.pingOffsetMicros = context.host.random().nextLong(1L << 60);
        this.seeds = seeds;
        this.context = context;
        this.registers = registers;
        this.estimator = estimator;
        this.table = new StatusTable(context, this::announceStatus, () -> neighbors = null, onAddressChange);
    }

    public StatusTable getTable() {
        return table;
    }

    /** Starts gossip, once the node has joined. */
    public void start() {
        renewStatus();
        registers.get(RegisterName.SCHEMA).addListener(value -> table.publishOwnStatus(value.version()));
        for (RegisterName name : RegisterName.values()) {
            registers.get(name).addListener(value -> scheduleAnnouncement());
        }
        context.scheduler.defer(this::pingNeighbors);
        context.scheduler.defer(() -> detectSuspension(Origins.readFrom(context.clock)));
    }

    public void renewStatus() {
        table.publishOwnStatus(registers.get(RegisterName.SCHEMA).getCached().version());
    }

    public void onStateChange(ClusterState registered) {
        table.retainNodes(registered);
        table.publishAddressIfNew(registered);
        neighbors = null;
    }

    /** Pings {@code nodeId}, and suspects it sooner than usual if it does not answer. */
    public void probe(int nodeId) {
        Node node = context.getState().findNode(nodeId);
        if (node != null && nodeId != context.getNodeId() && table.isUp(nodeId) && !hintTimeouts.containsKey(nodeId)) {
            context.send(node.getAddress(), createPing());
            startTimeout(hintTimeouts, nodeId, HINTED_PING_TIMEOUT_MICROS);
        }
    }

    /** Fetches whatever {@code nodeId} knows, or whatever the neighbors know if that node is too new to be listed. */
    public void fetchFrom(int nodeId) {
        Node node = context.getState().findNode(nodeId);
        context.sendToAll(node == null ? getNeighbors() : List.of(node), new RevisionRequest(registers.getVersions()));
    }

    /** The answer brings the statuses that this node lacks. A node that has left has no neighbors to announce them. */
    public void pingRandomLiveNode() {
        List<Node> liveNodes = context.getState().nodes().stream()
                .filter(node -> node.id() != context.getNodeId() && table.isUp(node.id()))
                .toList();
        if (!liveNodes.isEmpty()) {
            context.send(
                    liveNodes
                            .get(context.host.random().nextInt(liveNodes.size()))
                            .getAddress(),
                    createPing());
        }
    }

    /** Makes this node and {@code node} ping each other now. */
    public void exchangePings(Node node) {
        context.send(node.getAddress(), new PingRequest());
        sendPing(node.getAddress());
    }

    public void onPing(Envelope envelope, Ping ping) {
        List<Long> versions = registers.getVersions();
        context.send(envelope.address(), estimator.createPong(ping, versions));
        // The tables of nodes in different epochs may list different nodes, and could not be made equal.
        if (ping.statusDigest() != table.getDigest() && versions.equals(ping.versions())) {
            context.send(envelope.address(), new Announcement(versions, table.getStatuses()));
        }
        fetchIfNewer(envelope.address(), ping.versions());
    }

    public void onPong(Envelope envelope, Pong pong) {
        cancelTimeout(pingTimeouts, envelope.nodeId());
        cancelTimeout(hintTimeouts, envelope.nodeId());
        fetchIfNewer(envelope.address(), pong.versions());
        Node peer = context.getState().findNode(envelope.nodeId());
        if (peer != null && peer.id() != context.getNodeId()) {
            estimator.addSample(peer, pong.withPingSentMicros(pong.pingSentMicros() - pingOffsetMicros));
        }
    }

    public void onAnnouncement(Envelope envelope, Announcement announcement) {
        announcement.statuses().forEach(table::merge);
        if (announcement.statuses().stream().anyMatch(this::hasFormerOwnAddress)) {
            // The sender pings that address, so no comparison of digests would ever correct its table.
            context.send(envelope.address(), new Announcement(registers.getVersions(), List.of(table.getOwnStatus())));
        }
        fetchIfNewer(envelope.address(), announcement.versions());
    }

    private boolean hasFormerOwnAddress(NodeStatus status) {
        return status.nodeId() == context.getNodeId()
                && status.newDescriptor() != null
                && !status.newDescriptor().address().equals(context.descriptor.address());
    }

    private void fetchIfNewer(Address address, List<Long> peerVersions) {
        List<Long> versions = registers.getVersions();
        long nowMicros = context.getNowMicros();
        if (Registers.hasNewer(peerVersions, versions)
                && (nowMicros >= fetchDeadlineMicros || Registers.hasNewer(peerVersions, requestedVersions))) {
            requestedVersions = peerVersions;
            fetchDeadlineMicros = nowMicros + FETCH_TIMEOUT_MICROS;
            context.send(address, new RevisionRequest(versions));
        }
    }

    /** After a jump of the wall clock, TTLs wait until a {@link WallJumpCheck} has passed. */
    private void detectSuspension(Origins previous) {
        Origins current = Origins.readFrom(context.clock);
        context.clock.setCheckedWallOrigin(previous.wallMicros());
        Runnable nextStep = () -> detectSuspension(current);
        if (context.clock.hasWallClockJumped()) {
            WallJumpCheck check = estimator.startWallJumpCheck(previous);
            getNeighbors().forEach(node -> sendPing(node.getAddress()));
            nextStep = () -> awaitWallJumpCheck(check, current.wallMicros());
        }
        context.scheduler.schedule(SUSPENSION_CHECK_INTERVAL_MICROS, nextStep);
    }

    private void awaitWallJumpCheck(WallJumpCheck check, long wallOriginMicros) {
        if (check.hasPassed()) {
            detectSuspension(new Origins(wallOriginMicros, wallOriginMicros, context.clock.getOriginMicros()));
        } else {
            check.getAwaitedNodes().stream()
                    .filter(node -> table.isUp(node.id()))
                    .forEach(node -> sendPing(node.getAddress()));
            context.scheduler.schedule(
                    SUSPENSION_CHECK_INTERVAL_MICROS, () -> awaitWallJumpCheck(check, wallOriginMicros));
        }
    }

    private void pingNeighbors() {
        Set<Node> targets = new LinkedHashSet<>(getNeighbors());
        targets.forEach(node -> startTimeout(pingTimeouts, node.id(), PING_TIMEOUT_MICROS));
        // Each side of a partition can have enough live neighbors. Pinging a random lost node reunites the sides.
        List<Node> nodes = context.getState().nodes();
        Node randomNode = nodes.get(context.host.random().nextInt(nodes.size()));
        if (!table.isUp(randomNode.id())) {
            targets.add(randomNode);
        }
        estimator.update();
        targets.addAll(estimator.getAwaitedNodes());
        targets.forEach(node -> sendPing(node.getAddress()));
        if (!table.isUp(randomNode.id())) {
            pingUnreachedSeed();
        }
        context.scheduler.schedule(
                context.clock.isConfirmed() && context.clock.isSettled()
                        ? PING_INTERVAL_MICROS
                        : UNSETTLED_PING_INTERVAL_MICROS,
                this::pingNeighbors);
    }

    /** Every node that the cached state lists may have left or moved while this node was down, and a seed then knows more. */
    private void pingUnreachedSeed() {
        List<Address> unreached = seeds.stream()
                .filter(seed -> {
                    Node node = context.getState().findNode(seed);
                    return node == null || !table.isUp(node.id());
                })
                .toList();
        if (!unreached.isEmpty()) {
            sendPing(unreached.get(context.host.random().nextInt(unreached.size())));
        }
    }

    /** A new address goes with each ping until it is registered, because no peer can ask this node for it. */
    public void sendPing(Address address) {
        if (!context.isAddressRegistered() && table.isUp(context.getNodeId())) {
            context.send(address, new Announcement(registers.getVersions(), List.of(table.getOwnStatus())));
        }
        context.send(address, createPing());
    }

    private Ping createPing() {
        return new Ping(
                context.getNowMicros() + pingOffsetMicros,
                registers.getVersions(),
                table.getDigest(),
                estimator.getPromisedBallot());
    }

    private void startTimeout(Map<Integer, Scheduler.Timer> timeouts, int nodeId, long timeoutMicros) {
        if (table.isUp(nodeId) && !timeouts.containsKey(nodeId)) {
            timeouts.put(nodeId, context.scheduler.schedule(timeoutMicros, () -> {
                timeouts.remove(nodeId);
                table.suspect(nodeId);
            }));
        }
    }

    private static void cancelTimeout(Map<Integer, Scheduler.Timer> timeouts, int nodeId) {
        Scheduler.Timer timer = timeouts.remove(nodeId);
        if (timer != null) {
            timer.cancel();
        }
    }

    private void announceStatus(NodeStatus status) {
        unannouncedStatuses.put(status.nodeId(), status);
        scheduleAnnouncement();
    }

    private void scheduleAnnouncement() {
        if (!announcementTimer.isScheduled()) {
            announcementTimer = context.scheduler.schedule(ANNOUNCEMENT_DELAY_MICROS, () -> {
                context.sendToAll(
                        getNeighbors(),
                        new Announcement(registers.getVersions(), List.copyOf(unannouncedStatuses.values())));
                unannouncedStatuses.clear();
            });
        }
    }

    private List<Node> getNeighbors() {
        if (neighbors == null) {
            ClusterState state = context.getState();
            Node self = state.findNode(context.getNodeId());
            neighbors = self == null ? List.of() : Overlay.selectNeighbors(state.nodes(), self, table);
        }
        return neighbors;
    }
}

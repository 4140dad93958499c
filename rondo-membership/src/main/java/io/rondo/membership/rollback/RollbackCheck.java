package io.rondo.membership.rollback;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeState;
import io.rondo.protocol.api.DiskEvidence;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a starting node's disk is current. Each of these is proof:
 *
 * <ul>
 *   <li>the marker, which holds the node's progress in this machine's memory, outside the disk;
 *   <li>the answer of every node that shares a range with it. An old disk has an old topology too, so a majority of the
 *       metadata replicas must also answer, and an answer counts only once this node has its epoch and schema;
 *   <li>an operator's confirmation.
 * </ul>
 *
 * Without a marker, the engines start once the metadata replicas have answered. They take part in each range whose other replicas have
 * answered too, and the proof is complete when they await no peer.
 *
 * <p>The peers are asked in any case, since the node may have run on another machine after it wrote the marker.
 */
public final class RollbackCheck {
    /** What a peer has {@code observed} of this node, and the newest topology and schema that it stores. */
    public record Answer(int epoch, long schemaVersion, Progress observed) {}

    /** Makes all calls to the check on one thread, and none from within its own methods. */
    public interface Host {
        ClusterState getState();

        long getSchemaVersion();

        /** Calls {@code callback} once, with no answer after a failure or a timeout. */
        void askPeer(Node peer, Consumer<Optional<Answer>> callback);

        void schedule(long delayMicros, Runnable task);

        /** Starts the engines with {@code evidence}, or passes it to the running ones. They survey the ranges that it proves. */
        void onEvidence(DiskEvidence evidence);

        /** Calls {@code callback} with the replicas that the engines wait for, once they have all earlier evidence. */
        void fetchAwaitedPeerIds(Consumer<Set<Integer>> callback);

        void onDiskCurrent(String proof);

        void onDiskRolledBack(String reason);
    }

    /** How long the check waits for the answers that its proof does not need. */
    private static final long OPTIONAL_ANSWER_TIMEOUT_MICROS = 1_000_000;

    private static final long RETRY_INTERVAL_MICROS = 100_000;

    private static final String PEER_PROOF = "all other replicas have answered";

    private final Host host;
    private final int nodeId;
    private final List<Progress> runs;
    private final @Nullable Progress marker;
    private final Map<Integer, Answer> answers = new HashMap<>();
    private final Set<Integer> pendingPeerIds = new HashSet<>();

    /** What the engines were last given, or null before their start. */
    private @Nullable DiskEvidence evidence;

    private Set<Integer> awaitedPeerIds = Set.of();
    private boolean isFetchingAwaitedPeers;
    private boolean hasOptionalTimeoutExpired;
    private boolean isFinished;

    /**
     * @param runs as for {@link Progress#isCoveredBy}
     * @param marker null if the machine has none for this node
     */
    public RollbackCheck(Host host, int nodeId, List<Progress> runs, @Nullable Progress marker) {
        this.host = host;
        this.nodeId = nodeId;
        this.runs = runs;
        this.marker = marker;
    }

    public void start() {
        if (runs.getLast().incarnation() == 1) {
            acceptDisk("this process has created it");
        } else if (marker != null && !marker.isCoveredBy(runs)) {
            rejectDisk("this machine", marker);
        } else {
            askPeers(marker != null ? listReplicaPeerIds() : listAllPeerIds());
            host.schedule(OPTIONAL_ANSWER_TIMEOUT_MICROS, () -> hasOptionalTimeoutExpired = true);
            retryUntilFinished();
        }
    }

    /** Accepts the disk on an operator's word. Returns false if the check has already finished. */
    public boolean confirmDisk() {
        if (isFinished) {
            return false;
        }
        acceptDisk("an operator has confirmed it");
        return true;
    }

    /** The nodes whose answers the proof still lacks. Empty once the check has finished. */
    public NavigableSet<Integer> listMissingPeerIds() {
        NavigableSet<Integer> peerIds = listUnansweredPeerIds();
        return peerIds.isEmpty() && !isFinished ? new TreeSet<>(awaitedPeerIds) : peerIds;
    }

    private NavigableSet<Integer> listUnansweredPeerIds() {
        if (isFinished || marker != null) {
            return new TreeSet<>();
        }
        NavigableSet<Integer> peerIds = listReplicaPeerIds();
        if (!hasMetadataMajorityAnswered()) {
            getMetadataReplicas().stream().forEach(peerIds::add);
        }
        peerIds.removeIf(peerId -> peerId == nodeId
                || hasAnswered(peerId)
                || isPredecessor(peerId)
                || isCancelledReplacement(peerId)
                || isRemovedFromOtherSets(peerId));
        return peerIds;
    }

    private boolean hasAnswered(int peerId) {
        Answer answer = answers.get(peerId);
        return answer != null
                && answer.epoch() <= host.getState().getEpoch()
                && answer.schemaVersion() <= host.getSchemaVersion();
    }

    /** The node that this one replaces at its address had stopped before this one first ran. */
    private boolean isPredecessor(int peerId) {
        Node self = host.getState().findNode(nodeId);
        Node peer = host.getState().findNode(peerId);
        return self != null
                && peer != null
                && peerId < nodeId
                && self.state() == NodeState.JOINING
                && peer.state() == NodeState.REMOVING
                && peer.getAddress().equals(self.getAddress());
    }

    /** A later node that had this one's address ran only while this one was stopped, and cannot run now. */
    private boolean isCancelledReplacement(int peerId) {
        Node self = host.getState().findNode(nodeId);
        List<Node> replacements = host.getState().nodes().stream()
                .filter(node -> self != null
                        && node.id() > nodeId
                        && !node.state().isOwner()
                        && node.getAddress().equals(self.getAddress().toVacated()))
                .toList();
        // After several empty starts, each has replaced the previous one, and only the last is cancelled.
        return replacements.stream().anyMatch(node -> node.id() == peerId)
                && replacements.getLast().state() == NodeState.CANCELLED;
    }

    /** A node that is being removed, and is in no replica set with this one, was in no majority that counted this node's vote. */
    private boolean isRemovedFromOtherSets(int peerId) {
        ClusterState state = host.getState();
        Node peer = state.findNode(peerId);
        return peer != null
                && peer.state() == NodeState.REMOVING
                && hasMetadataMajorityAnswered()
                && state.topology().placements().stream()
                        .flatMap(placement -> Stream.of(placement.source(), placement.target()))
                        .noneMatch(replicas -> replicas.contains(nodeId) && replicas.contains(peerId));
    }

    private boolean hasMetadataMajorityAnswered() {
        return 2 * getMetadataReplicas().stream().filter(this::hasAnswered).count()
                >= getMetadataReplicas().size();
    }

    private NodeSet getMetadataReplicas() {
        return host.getState().getReplicas(host.getState().topology().ranges().getMetadataRange());
    }

    private NavigableSet<Integer> listReplicaPeerIds() {
        NavigableSet<Integer> peerIds = new TreeSet<>();
        for (Placement placement : host.getState().topology().placements()) {
            if (placement.isHolder(nodeId)) {
                placement.source().union(placement.target()).stream().forEach(peerIds::add);
            }
        }
        return peerIds;
    }

    /** Any node may have coordinated a transaction that counted this node's vote. */
    private Set<Integer> listAllPeerIds() {
        return new TreeSet<>(host.getState().nodes().stream().map(Node::id).toList());
    }

    private void retryUntilFinished() {
        askPeers(listUnansweredPeerIds());
        acceptDiskIfProven();
        if (!isFinished) {
            host.schedule(RETRY_INTERVAL_MICROS, this::retryUntilFinished);
        }
    }

    private void askPeers(Set<Integer> peerIds) {
        for (int peerId : peerIds) {
            Node peer = host.getState().findNode(peerId);
            if (peer != null && peerId != nodeId && !answers.containsKey(peerId) && pendingPeerIds.add(peerId)) {
                host.askPeer(peer, answer -> {
                    pendingPeerIds.remove(peerId);
                    answer.ifPresent(value -> recordAnswer(peerId, value));
                    acceptDiskIfProven();
                });
            }
        }
    }

    private void recordAnswer(int peerId, Answer answer) {
        if (answer.observed().isCoveredBy(runs)) {
            answers.put(peerId, answer);
        } else if (!isFinished) {
            rejectDisk("node " + peerId, answer.observed());
        }
    }

    private void acceptDiskIfProven() {
        if (isFinished || (evidence == null && !pendingPeerIds.isEmpty() && !hasOptionalTimeoutExpired)) {
            return;
        }
        Set<Integer> missingPeerIds = listUnansweredPeerIds();
        if (marker != null) {
            acceptDisk("it matches this machine's marker");
        } else if (!host.getState().topology().featureLevel().supportsRelease07()) {
            if (missingPeerIds.isEmpty()) {
                acceptDisk(PEER_PROOF);
            }
        } else if (evidence != null || missingPeerIds.isEmpty() || mayStartWithoutAllAnswers()) {
            passEvidence(new DiskEvidence(
                    answers.keySet().stream().filter(this::hasAnswered).collect(toUnmodifiableSet()), missingPeerIds));
        }
    }

    /** A started run is recorded. In a full history it would displace one that a silent peer may know. */
    private boolean mayStartWithoutAllAnswers() {
        return hasMetadataMajorityAnswered() && runs.size() < Progress.MAX_RUN_COUNT;
    }

    private void passEvidence(DiskEvidence newEvidence) {
        if (!newEvidence.equals(evidence)) {
            evidence = newEvidence;
            host.onEvidence(newEvidence);
        }
        if (newEvidence.missingPeerIds().isEmpty() && !isFetchingAwaitedPeers) {
            isFetchingAwaitedPeers = true;
            host.fetchAwaitedPeerIds(peerIds -> {
                isFetchingAwaitedPeers = false;
                awaitedPeerIds = peerIds;
                if (peerIds.isEmpty() && !isFinished && newEvidence.equals(evidence)) {
                    acceptDisk(PEER_PROOF);
                }
            });
        }
    }

    private void acceptDisk(String proof) {
        isFinished = true;
        host.onDiskCurrent(proof);
    }

    private void rejectDisk(String observer, Progress observed) {
        isFinished = true;
        host.onDiskRolledBack("the disk was rolled back: %s has seen this node at %s, but it starts at %s"
                .formatted(observer, observed, runs.getLast()));
    }
}

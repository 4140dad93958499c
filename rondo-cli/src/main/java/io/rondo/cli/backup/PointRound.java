package io.rondo.cli.backup;

import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.Address;
import io.rondo.protocol.backup.BackupPoints;
import io.rondo.protocol.backup.HoldReport;
import io.rondo.protocol.backup.VoteHold;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.admin.RingStatus;
import io.rondo.server.backup.HoldRequest;
import io.rondo.server.backup.HoldResponse;
import io.rondo.server.backup.ResumeRequest;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * One attempt to choose a backup's points during a {@link VoteHold}. Each step waits only for a quorum, which here is a set of
 * nodes that intersects every majority of every range. So a slow minority does not prolong the hold.
 */
final class PointRound {

    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);

    /** The TCP and TLS handshakes and two requests take five round trips. */
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(4);

    private final AdminClient client;
    private final Address contact;
    private final long holdId = new SecureRandom().nextLong();
    private final ResumeRequest cancellation = new ResumeRequest(holdId, Map.of());
    private final BlockingQueue<Integer> connectedIds = new LinkedBlockingQueue<>();
    private final BlockingQueue<Integer> holdingIds = new LinkedBlockingQueue<>();
    private final BlockingQueue<Integer> fencedIds = new LinkedBlockingQueue<>();
    private final Queue<HoldReport> reports = new ConcurrentLinkedQueue<>();
    /** The fenced nodes. If a move's barrier has not carried their fences to the new replicas, one of them knows of that move. */
    private final NavigableMap<Integer, Address> addressesByEpoch = new ConcurrentSkipListMap<>();

    private final Map<Integer, Long> roundTripsMicros = new ConcurrentHashMap<>();
    private final CompletableFuture<Optional<HoldRequest>> holdRequest = new CompletableFuture<>();
    private final CompletableFuture<ResumeRequest> resumeRequest = new CompletableFuture<>();
    private volatile String lastFailure = "timeout";

    PointRound(AdminClient client, Address contact) {
        this.client = client;
        this.contact = contact;
    }

    /** Returns each range's point, which is at least its element of {@code minMicros}, once a quorum is fenced there. */
    long[] establishPoints(long[] minMicros) throws IOException, InterruptedException {
        RingStatus ring = client.getRing(contact);
        try {
            client.getClusterStatus(contact).nodes().stream()
                    .filter(ClusterStatus.Member::isUp)
                    .forEach(node -> Thread.startVirtualThread(() -> sendRequests(node)));
            long roundTripMicros = awaitQuorum(ring, connectedIds, _ -> true, CONNECTION_TIMEOUT).stream()
                    .mapToLong(nodeId -> roundTripsMicros.getOrDefault(nodeId, 0L))
                    .max()
                    .orElse(0);
            holdRequest.complete(Optional.of(new HoldRequest(holdId, roundTripMicros)));
            Duration holdTimeout = Duration.of(VoteHold.computeTimeoutMicros(roundTripMicros), ChronoUnit.MICROS);
            Set<Integer> reportedIds = awaitQuorum(ring, holdingIds, _ -> true, holdTimeout);
            long[] pointMicros = BackupPoints.choosePoints(minMicros, List.copyOf(reports))
                    .orElseThrow(() -> new IOException("an undecided transaction spans ranges with different points"));
            resumeRequest.complete(ResumeRequest.fromPoints(holdId, pointMicros));
            Set<Integer> confirmedIds = awaitQuorum(ring, fencedIds, reportedIds::contains, RESPONSE_TIMEOUT);
            if (!isQuorum(client.getRing(addressesByEpoch.lastEntry().getValue()), confirmedIds)) {
                throw new IOException("a range moved while the backup's point was chosen");
            }
            return pointMicros;
        } finally {
            holdRequest.complete(Optional.empty());
            resumeRequest.complete(cancellation);
        }
    }

    private void sendRequests(ClusterStatus.Member node) {
        Address address = node.getAdminAddress();
        AdminClient nodeClient = client.bindToNode(node.id());
        try {
            // A node of another cluster that ignores the recipient must not displace a member from the quorum.
            nodeClient.getClusterStatus(address);
            // This request has no effect. It opens the connection, so that writes do not wait for a TLS handshake.
            long startNanos = System.nanoTime();
            sendResume(node, cancellation);
            roundTripsMicros.put(node.id(), TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
            connectedIds.add(node.id());
            HoldRequest request = holdRequest.join().orElse(null);
            if (request != null && !resumeRequest.isDone()) {
                try {
                    reports.addAll(nodeClient
                            .sendRequest(address, "backup/hold", request, HoldResponse.class)
                            .reports());
                } catch (IOException e) {
                    sendResume(node, cancellation);
                    throw e;
                }
                holdingIds.add(node.id());
                sendResume(node, resumeRequest.join());
                addressesByEpoch.put(nodeClient.getClusterStatus(address).epoch(), address);
                fencedIds.add(node.id());
            }
        } catch (IOException e) {
            lastFailure = String.valueOf(e.getMessage());
        }
    }

    private void sendResume(ClusterStatus.Member node, ResumeRequest request) throws IOException {
        client.bindToNode(node.id()).runQuickOperation(node.getAdminAddress(), "backup/resume", request);
    }

    /** Takes node IDs from {@code responses} until those that satisfy {@code filter} are a quorum, and returns them. */
    private Set<Integer> awaitQuorum(
            RingStatus ring, BlockingQueue<Integer> responses, Predicate<Integer> filter, Duration timeout)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Set<Integer> nodeIds = new HashSet<>();
        while (!isQuorum(ring, nodeIds)) {
            Integer nodeId = responses.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            if (nodeId == null) {
                throw new IOException("too few replicas of a range confirmed the backup's point: " + lastFailure);
            }
            if (filter.test(nodeId)) {
                nodeIds.add(nodeId);
            }
        }
        return nodeIds;
    }

    static boolean isQuorum(RingStatus ring, Set<Integer> nodeIds) {
        return ring.runs().stream().allMatch(run -> switch (run.phase()) {
            case STABLE, LEARNING -> intersectsMajorities(nodeIds, run.replicas());
            // Until the cleanup ends, transactions of the joint epoch need both sets, and later ones only the target.
            case CLEANUP -> intersectsMajorities(nodeIds, run.targetReplicas());
            case JOINT ->
                intersectsMajorities(nodeIds, run.replicas()) && intersectsMajorities(nodeIds, run.targetReplicas());
        });
    }

    private static boolean intersectsMajorities(Set<Integer> nodeIds, List<Integer> replicas) {
        return 2 * replicas.stream().filter(nodeIds::contains).count() >= replicas.size();
    }
}

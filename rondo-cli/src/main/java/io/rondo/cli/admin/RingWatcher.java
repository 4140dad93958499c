package io.rondo.cli.admin;

import io.rondo.cli.Poller;
import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.Address;
import io.rondo.server.admin.ClusterStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Follows a ring change, through another node when the one that it asks leaves or fails. */
public final class RingWatcher {
    private static final Duration TIMEOUT = Duration.ofDays(7);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
    private static final Duration DETAIL_INTERVAL = Duration.ofSeconds(4);

    private AdminClient client;
    private final Predicate<ClusterStatus> condition;
    private Deque<Address> candidates;
    private int minEpoch;
    private String progress = "waiting for the ring to change";
    private long nextDetailNanos = System.nanoTime();

    private RingWatcher(AdminClient client, List<Address> nodes, Predicate<ClusterStatus> condition) {
        this.client = client;
        this.condition = condition;
        candidates = new ArrayDeque<>(nodes);
    }

    /** Waits until the ring is stable and satisfies {@code condition}. Fails when no known node answers. */
    public static void waitUntilStable(
            AdminClient client, List<Address> nodes, Predicate<ClusterStatus> condition, PrintWriter output)
            throws IOException, InterruptedException {
        Poller.waitUntil(new RingWatcher(client, nodes, condition)::findUnmetCondition, TIMEOUT, output);
    }

    private Optional<String> findUnmetCondition() throws IOException, InterruptedException {
        Address node = candidates.getFirst();
        try {
            ClusterStatus status = client.getClusterStatus(node);
            client = client.bindToCluster(status.clusterId());
            if (status.isStable() && status.epoch() >= minEpoch && condition.test(status)) {
                return Optional.empty();
            }
            minEpoch = Math.max(minEpoch, status.epoch());
            candidates = status.nodes().stream()
                    .map(ClusterStatus.Member::getAdminAddress)
                    .filter(address -> !address.equals(node))
                    .collect(Collectors.toCollection(ArrayDeque::new));
            candidates.addFirst(node);
            if (System.nanoTime() - nextDetailNanos >= 0) {
                StatusReport report = StatusReport.collect(client, node);
                progress = Stream.concat(
                                Stream.of(report.describeMoves()),
                                report.problems().stream().limit(3))
                        .collect(Collectors.joining("; "));
                nextDetailNanos = System.nanoTime() + DETAIL_INTERVAL.toNanos();
            }
        } catch (IOException e) {
            candidates.removeFirst();
            if (candidates.isEmpty()) {
                throw e;
            }
        }
        Thread.sleep(POLL_INTERVAL);
        return Optional.of(progress);
    }
}

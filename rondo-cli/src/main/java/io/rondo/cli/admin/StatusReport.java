package io.rondo.cli.admin;

import io.rondo.cli.Table;
import io.rondo.cli.api.AdminClient;
import io.rondo.membership.clock.TimeFormat;
import io.rondo.membership.state.Address;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.metrics.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What {@code admin status} prints: one node's view of the cluster, and what each node says of itself.
 *
 * @param nodeStatuses by node ID, for the nodes that answered
 */
public record StatusReport(ClusterStatus cluster, Map<Integer, NodeStatus> nodeStatuses, List<String> problems) {
    private static final long CLOCK_WARNING_MICROS = 100_000;
    private static final double BYTES_PER_MIB = 1 << 20;

    public static StatusReport collect(AdminClient client, Address node) throws IOException {
        ClusterStatus cluster = client.getClusterStatus(node);
        Map<Integer, NodeStatus> statuses = new TreeMap<>(client.collectNodeStatuses(cluster));
        List<String> problems = new ArrayList<>(cluster.problems());
        for (ClusterStatus.Member member : cluster.nodes()) {
            String name = "node %d (%s) ".formatted(member.id(), member.address());
            NodeStatus status = statuses.get(member.id());
            if (status == null) {
                if (member.isUp()) {
                    problems.add(name + "does not answer on its HTTP port");
                }
                continue;
            }
            if (status.impairment() != null) {
                problems.add(name + "sheds its clients, because " + status.impairment());
            } else if (cluster.isStable() && status.phase() == NodeStatus.Phase.SERVING && !status.isHealthy()) {
                problems.add(name + "has not reached a majority of some of its ranges since it started");
            }
            if (status.phase() == NodeStatus.Phase.STARTING) {
                client.findDiskWaitReason(member.getAdminAddress()).ifPresent(reason -> problems.add(name + reason));
            }
            if (status.replicaDifferenceCount() > 0) {
                problems.add(name + "has found rows that differ between replicas; see its log");
            }
            if (status.certificate() != null) {
                status.certificate()
                        .findExpiryWarning(Instant.now())
                        .ifPresent(warning -> problems.add(name + warning));
            }
            if (status.maxClientConnections() > 0 && status.clientConnectionCount() >= status.maxClientConnections()) {
                problems.add(name + "refuses new clients, because max_client_connections is "
                        + status.maxClientConnections());
            }
            if (status.hasDamagedRows()) {
                problems.add(name + "has damaged rows that no replica has replaced yet; see its log");
            }
            if (Math.abs(status.clockOffsetMicros()) > CLOCK_WARNING_MICROS) {
                problems.add(name + "has a clock offset of %+d ms".formatted(status.clockOffsetMicros() / 1000));
            }
        }
        return new StatusReport(cluster, statuses, problems);
    }

    /** One line on the moves in progress. */
    public String describeMoves() {
        long streamedBytes = nodeStatuses.values().stream()
                .mapToLong(NodeStatus::streamedBytes)
                .sum();
        return "%d of %d replica moves finished, %.1f MiB streamed, %s"
                .formatted(
                        cluster.finishedMoveCount(),
                        cluster.finishedMoveCount() + cluster.remainingMoveCount(),
                        streamedBytes / BYTES_PER_MIB,
                        cluster.remainingSeconds() < 0
                                ? "time left unknown"
                                : "about " + cluster.remainingSeconds() + " s left");
    }

    void print(PrintWriter output) {
        output.printf(
                "Cluster %s, epoch %d, replication factor %d%n",
                cluster.clusterId(), cluster.epoch(), cluster.replicationFactor());
        Table table = new Table(
                "ID",
                "ADDRESS",
                "ZONE",
                "STATE",
                "UP",
                "RANGES",
                "GOAL",
                "LAGGING",
                "STREAMED_MIB",
                "CLOCK_MS",
                "SCRUB",
                "LAST_SCRUB",
                "DATACENTER",
                "WEIGHT");
        for (ClusterStatus.Member member : cluster.nodes()) {
            NodeStatus status = nodeStatuses.get(member.id());
            table.addRow(
                    member.id(),
                    member.address(),
                    member.zone(),
                    member.state(),
                    member.isUp() ? "yes" : "no",
                    member.rangeCount(),
                    member.goalRangeCount(),
                    status == null ? "-" : status.laggingRangeCount(),
                    status == null ? "-" : "%.1f".formatted(status.streamedBytes() / BYTES_PER_MIB),
                    status == null ? "-" : "%+.1f".formatted(status.clockOffsetMicros() / 1000.0),
                    status == null ? "-" : "%.0f%%".formatted(100 * status.scrubProgress()),
                    status == null || status.lastScrubMicros() == 0
                            ? "-"
                            : TimeFormat.formatInstant(status.lastScrubMicros()),
                    member.datacenter(),
                    member.weight());
        }
        table.print(output);
        if (cluster.clusterMicros() != 0) {
            output.printf(
                    "Cluster time is %s, %s.%n",
                    TimeFormat.formatInstant(cluster.clusterMicros()), TimeFormat.formatLag(cluster.clockLagMicros()));
        }
        output.println(cluster.isStable() ? "The ring is stable." : "The ring is changing: " + describeMoves() + ".");
        problems.forEach(problem -> output.println("Problem: " + problem));
    }
}

package io.rondo.verify.fault;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.rondo.verify.Tasks.Task;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;

/** What an operator sees of a local cluster: {@code admin status} and the metrics. */
final class ClusterMonitor {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int HTTP_PORT = 9180;
    private static final int HTTP_TIMEOUT_MILLIS = 10_000;

    private final LocalCluster cluster;

    ClusterMonitor(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /** Repeats {@code task} until it does not throw, as an operator would while other faults get in the way. */
    void retryUntilDone(Task task) throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (true) {
            try {
                task.run();
                return;
            } catch (IOException e) {
                if (Instant.now().isAfter(deadline)) {
                    throw e;
                }
                cluster.appendToLog("retrying after: " + e.getMessage());
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Waits until no range moves and the ring consists of exactly the cluster's members. */
    void waitUntilStable() throws IOException, InterruptedException {
        retryUntilDone(this::readStableIdentities);
    }

    /** Waits until {@code node} has replaced the identity {@code oldId} and holds its ranges again. */
    void waitUntilRejoined(int node, int oldId) throws IOException, InterruptedException {
        retryUntilDone(() -> {
            if (readStableIdentities().containsKey(oldId)) {
                throw new IOException("node " + node + " still has the identity " + oldId + " of its lost disk");
            }
        });
    }

    /** The identity under which {@code node} is in the ring. */
    int readIdentity(int node) throws IOException {
        String host = cluster.getHost(node);
        return listIdentities(readStatus()).entrySet().stream()
                .filter(identity -> identity.getValue().equals(host))
                .mapToInt(Map.Entry::getKey)
                .max()
                .orElseThrow(() -> new IOException("node " + node + " is not in the ring"));
    }

    /** Stores the metrics of {@code node} beside its log, and throws if its scrub has found that replicas differ. */
    void checkMetrics(int node) throws IOException {
        checkMetricIsZero(node, "rondo_replica_differences", "metrics.txt");
    }

    /** Waits until {@code node} has no lagging range, and stores its metrics in {@code fileName} beside its log. */
    void waitUntilCaughtUp(int node, String fileName) throws IOException, InterruptedException {
        retryUntilDone(() -> checkMetricIsZero(node, "rondo_lagging_ranges", fileName));
    }

    private void checkMetricIsZero(int node, String metricName, String fileName) throws IOException {
        Path file = cluster.getNodeDirectory(node).resolve(fileName);
        URI uri = URI.create("http://" + cluster.getHost(node) + ":" + HTTP_PORT + "/metrics");
        FileUtils.copyURLToFile(uri.toURL(), file.toFile(), HTTP_TIMEOUT_MILLIS, HTTP_TIMEOUT_MILLIS);
        if (Files.readAllLines(file).stream().noneMatch(line -> line.matches(metricName + "\\w* 0(\\.0)?"))) {
            throw new IOException(metricName + " is not 0 in " + file);
        }
    }

    private Map<Integer, String> readStableIdentities() throws IOException {
        JsonNode status = readStatus();
        Map<Integer, String> identities = listIdentities(status);
        Set<String> expectedHosts = cluster.getMembers().values().stream()
                .map(InetSocketAddress::getHostString)
                .collect(Collectors.toSet());
        if (!status.requiredAt("/cluster/is_stable").asBoolean()
                || !expectedHosts.equals(Set.copyOf(identities.values()))) {
            throw new IOException("the ring is not stable: " + status.required("cluster"));
        }
        return identities;
    }

    private static Map<Integer, String> listIdentities(JsonNode status) {
        return status.requiredAt("/cluster/nodes")
                .valueStream()
                .collect(Collectors.toMap(
                        member -> member.required("id").asInt(),
                        member -> member.required("address").asText()));
    }

    /** Asks the first member that answers. */
    private JsonNode readStatus() throws IOException {
        IOException failure = new IOException("no node answers 'rondo admin status'");
        for (int node : cluster.getMembers().keySet()) {
            try {
                return MAPPER.readTree(cluster.readAdminStatus(node));
            } catch (IOException e) {
                failure.addSuppressed(e);
            }
        }
        throw failure;
    }
}

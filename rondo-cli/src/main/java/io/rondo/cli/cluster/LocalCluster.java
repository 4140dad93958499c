package io.rondo.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.rondo.cli.CommandException;
import io.rondo.cli.Poller;
import io.rondo.cli.admin.CertificatesCommand;
import io.rondo.cli.admin.RingWatcher;
import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.Address;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.admin.NodeRequest;
import io.rondo.server.fault.FaultPlan;
import io.rondo.server.format.Json;
import io.rondo.server.metrics.NodeStatus;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.SocketException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The node processes in a cluster directory. */
final class LocalCluster {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
    private static final int SEED_COUNT = 3;

    private final Path directory;
    private final PrintWriter progress;
    private final AdminClient client;
    private ClusterLayout layout;

    private LocalCluster(Path directory, ClusterLayout layout, PrintWriter progress) throws IOException {
        this.directory = directory.toAbsolutePath().normalize();
        this.layout = layout;
        this.progress = progress;
        createCertificates();
        client = new AdminClient(
                layout.hasTls() ? getTlsDirectory().resolve(CertificatesCommand.ADMIN_DIRECTORY) : null);
    }

    static Optional<ClusterLayout> findLayout(Path directory) throws IOException {
        Path file = getLayoutFile(directory);
        if (!DurableFiles.exists(file)) {
            return Optional.empty();
        }
        ObjectNode layout = Json.MAPPER.readValue(file.toFile(), ObjectNode.class);
        // A file of a release before 0.7.0 lacks this property.
        layout.putIfAbsent("datacenters", layout.arrayNode());
        return Optional.of(Json.MAPPER.treeToValue(layout, ClusterLayout.class));
    }

    static LocalCluster open(Path directory, PrintWriter progress) throws IOException {
        ClusterLayout layout = findLayout(directory)
                .orElseThrow(() -> new CommandException(directory + " holds no cluster; run 'rondo cluster start'"));
        return new LocalCluster(directory, layout, progress);
    }

    static LocalCluster create(Path directory, ClusterLayout layout, PrintWriter progress) throws IOException {
        Files.createDirectories(directory);
        LocalCluster cluster = new LocalCluster(directory, layout, progress);
        cluster.saveLayout(layout);
        return cluster;
    }

    List<LocalNode> getNodes() {
        return layout.nodeNumbers().stream().map(this::getNode).toList();
    }

    LocalNode getNode(int number) {
        if (!layout.nodeNumbers().contains(number)) {
            throw new CommandException("there is no node " + number + "; the nodes are " + layout.nodeNumbers());
        }
        return LocalNode.open(number, layout, directory.resolve("node" + number));
    }

    AdminClient getClient() {
        return client;
    }

    /** Starts those of {@code nodes} that are not alive, a few at a time so that JVM starts do not starve the rest. */
    void start(List<LocalNode> nodes) throws IOException, InterruptedException {
        int windowLength = Math.max(SEED_COUNT, Runtime.getRuntime().availableProcessors());
        for (int index = 0; index < nodes.size(); index++) {
            if (index >= windowLength) {
                waitUntil(List.of(nodes.get(index - windowLength)), _ -> true, "listen");
            }
            LocalNode node = nodes.get(index);
            if (!node.getProcess().isAlive()) {
                List<String> seeds = getNodes().stream()
                        .filter(other -> !other.equals(node))
                        .limit(SEED_COUNT)
                        .map(LocalNode::host)
                        .toList();
                node.start(layout, seeds, getFaultFile(), getTlsDirectory());
            }
        }
    }

    /** Waits until each of {@code nodes} has reported a status that satisfies {@code condition}, or has left. */
    void waitUntil(List<LocalNode> nodes, Predicate<NodeStatus> condition, String verb)
            throws IOException, InterruptedException {
        Deque<LocalNode> remaining = new ArrayDeque<>(nodes);
        Poller.waitUntil(
                () -> {
                    for (; !remaining.isEmpty(); remaining.removeFirst()) {
                        LocalNode node = remaining.getFirst();
                        Optional<NodeStatus> status = client.findNodeStatus(node.getAdminAddress());
                        if (node.hasLeftCluster()) {
                            progress.println("Node " + node.number() + " has left the cluster");
                            saveLayout(layout.removeNodes(List.of(node.number())));
                            continue;
                        }
                        node.checkAlive();
                        // Another cluster on the same address would answer too, until this process fails to bind.
                        long pid = node.getProcess().findPid().orElse(0);
                        if (status.filter(found -> found.pid() == pid && condition.test(found))
                                .isEmpty()) {
                            return Optional.of("waiting for node %d to %s (%d of %d done); see %s"
                                    .formatted(
                                            node.number(),
                                            verb,
                                            nodes.size() - remaining.size(),
                                            nodes.size(),
                                            node.directory()));
                        }
                    }
                    return Optional.empty();
                },
                START_TIMEOUT,
                progress);
    }

    /** Stops {@code nodes} gracefully, and kills those that do not exit in time. */
    void stop(List<LocalNode> nodes) throws IOException, InterruptedException {
        sendSignal("TERM", nodes);
        sendSignal("CONT", nodes);
        awaitExit(nodes);
        kill(nodes);
    }

    void kill(List<LocalNode> nodes) throws IOException, InterruptedException {
        sendSignal("KILL", nodes);
        if (!awaitExit(nodes)) {
            throw new CommandException("a node is still alive " + STOP_TIMEOUT.toSeconds() + " s after SIGKILL");
        }
    }

    void sendSignal(String signal, List<LocalNode> nodes) throws IOException, InterruptedException {
        NodeProcess.sendSignal(signal, nodes.stream().map(LocalNode::getProcess).toList());
    }

    /** Kills {@code nodes}, and has each start at its element of {@code hosts} from now on. */
    void setHosts(List<LocalNode> nodes, List<String> hosts) throws IOException, InterruptedException {
        kill(nodes);
        for (int index = 0; index < nodes.size(); index++) {
            nodes.get(index).saveHost(hosts.get(index));
        }
        createCertificates();
        updateFaults(UnaryOperator.identity());
    }

    /** Starts one new node, and waits until it has taken over from {@code predecessor}, which may be alive. */
    List<LocalNode> replace(LocalNode predecessor, Map<String, String> settings)
            throws IOException, InterruptedException {
        String zone = layout.getZone(layout.lastNodeNumber() + 1);
        if (!zone.equals(predecessor.zone())) {
            throw new CommandException("the next node is in zone %s, so it cannot replace node %d of zone %s"
                    .formatted(zone, predecessor.number(), predecessor.zone()));
        }
        Map<String, String> allSettings = new TreeMap<>(settings);
        client.getClusterStatus(findContact(List.of()).getAdminAddress()).nodes().stream()
                .filter(member -> member.address().equals(predecessor.host()))
                .forEach(member -> allSettings.put("replace_node", Integer.toString(member.id())));
        List<LocalNode> added = add(1, allSettings);
        remove(List.of(predecessor));
        return added;
    }

    /** Starts {@code count} new nodes with further {@code settings}, and waits until they own their ranges. */
    List<LocalNode> add(int count, Map<String, String> settings) throws IOException, InterruptedException {
        LocalNode contact = findContact(List.of());
        saveLayout(layout.addNodes(count));
        List<LocalNode> added = getNodes()
                .subList(
                        layout.nodeNumbers().size() - count,
                        layout.nodeNumbers().size());
        for (LocalNode node : added) {
            node.saveSettings(settings);
        }
        createCertificates();
        updateFaults(UnaryOperator.identity());
        start(added);
        waitUntil(added, status -> status.phase() == NodeStatus.Phase.SERVING, "join");
        waitUntilStable(contact.getAdminAddress(), status -> listHosts(status).containsAll(getHosts(added)));
        return added;
    }

    /** Decommissions the live ones of {@code nodes}, removes the dead ones, and waits until they own nothing. */
    void remove(List<LocalNode> nodes) throws IOException, InterruptedException {
        Address contact = findContact(nodes).getAdminAddress();
        for (LocalNode node : nodes) {
            if (!listHosts(client.getClusterStatus(contact)).contains(node.host())) {
                continue;
            }
            boolean isDead = !node.getProcess().isAlive();
            if (isDead) {
                waitUntilDown(contact, node);
            }
            progress.println(
                    client.runOperation(contact, isDead ? "remove" : "decommission", new NodeRequest(node.host())));
        }
        waitUntilStable(contact, status -> Collections.disjoint(listHosts(status), getHosts(nodes)));
        stop(nodes);
        saveLayout(layout.removeNodes(nodes.stream().map(LocalNode::number).toList()));
    }

    /** Changes the fault file, and tells the running nodes. The others read it when they start or resume. */
    void updateFaults(UnaryOperator<FaultPlan> change) throws IOException {
        Map<String, String> zones =
                getNodes().stream().collect(Collectors.toMap(LocalNode::host, LocalNode::zone, (first, _) -> first));
        // The file lock excludes other processes, but not other threads.
        synchronized (LocalCluster.class) {
            try (FileChannel channel = FileChannel.open(
                            directory.resolve("faults.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    FileLock _ = channel.lock()) {
                FaultPlan plan = change.apply(FaultPlan.read(getFaultFile())).withZones(zones);
                DurableFiles.write(getFaultFile(), Json.format(plan).getBytes(UTF_8));
            }
        }
        reloadFaults(getNodes());
    }

    void reloadFaults(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            OptionalLong pid = node.getProcess().findPid();
            try {
                if (pid.isPresent() && !node.getProcess().isPaused()) {
                    client.runOperation(node.getAdminAddress(), "reload-faults", Map.of());
                }
            } catch (IOException e) {
                // A node that is starting, or was killed during the request, reads the file again once it listens.
                if (!(e.getCause() instanceof SocketException)
                        && node.getProcess().staysAlive(pid)) {
                    throw e;
                }
            }
        }
    }

    static List<String> getHosts(List<LocalNode> nodes) {
        return nodes.stream().map(LocalNode::host).toList();
    }

    /** {@code contact} may have failed since it was chosen. */
    private void waitUntilStable(Address contact, Predicate<ClusterStatus> condition)
            throws IOException, InterruptedException {
        List<Address> addresses = Stream.concat(
                        Stream.of(contact), getNodes().stream().map(LocalNode::getAdminAddress))
                .toList();
        RingWatcher.waitUntilStable(client, addresses, condition, progress);
    }

    private void waitUntilDown(Address contact, LocalNode node) throws IOException, InterruptedException {
        Poller.waitUntil(
                () -> client.getClusterStatus(contact).nodes().stream()
                        .filter(member -> member.address().equals(node.host()) && member.isUp())
                        .findAny()
                        .map(_ -> "waiting until the cluster finds node " + node.number() + " down"),
                START_TIMEOUT,
                progress);
    }

    private LocalNode findContact(List<LocalNode> excluded) throws IOException {
        for (LocalNode node : getNodes()) {
            if (!excluded.contains(node)
                    && !node.getProcess().isPaused()
                    && client.findNodeStatus(node.getAdminAddress())
                            .filter(NodeStatus::isHealthy)
                            .isPresent()) {
                return node;
            }
        }
        throw new CommandException("no other node of " + directory + " is serving");
    }

    private static boolean awaitExit(List<LocalNode> nodes) throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(STOP_TIMEOUT);
        boolean haveExited = true;
        for (LocalNode node : nodes) {
            haveExited &= node.getProcess().awaitExit(deadline);
        }
        return haveExited;
    }

    private static Set<String> listHosts(ClusterStatus status) {
        return status.nodes().stream().map(ClusterStatus.Member::address).collect(Collectors.toSet());
    }

    private void saveLayout(ClusterLayout newLayout) throws IOException {
        DurableFiles.write(getLayoutFile(directory), Json.format(newLayout).getBytes(UTF_8));
        layout = newLayout;
    }

    private void createCertificates() throws IOException {
        if (layout.hasTls()) {
            CertificatesCommand.createMissing(getTlsDirectory(), getHosts(getNodes()));
        }
    }

    private Path getTlsDirectory() {
        return directory.resolve("tls");
    }

    private Path getFaultFile() {
        return directory.resolve("faults.json");
    }

    private static Path getLayoutFile(Path directory) {
        return directory.resolve("cluster.json");
    }
}

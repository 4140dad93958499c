package io.rondo.verify.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The node processes of one run, numbered from 1. Thread-safe. Every command is logged in {@code commands.log}. */
public final class LocalCluster implements AutoCloseable {
    public static final String DATACENTER = "dc1";
    public static final int CQL_PORT = 9042;
    static final int ZONE_COUNT = 3;

    private static final int HTTP_PORT = 9180;
    private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(5);
    /** Light nodes, with few ranges so that a short run has many requests on each. */
    private static final List<String> START_OPTIONS = List.of("--profile", "small", "--loops", "2", "--ranges", "64");

    private final CommandRunner runner;
    private final Path directory;
    private final InetAddress baseAddress;
    private final NavigableMap<Integer, InetSocketAddress> members = new ConcurrentSkipListMap<>();
    private final AtomicInteger lastNode = new AtomicInteger();

    public LocalCluster(CommandRunner runner, Path directory, InetAddress baseAddress) {
        this.runner = runner;
        this.directory = directory;
        this.baseAddress = baseAddress;
    }

    /** The loopback address {@code offset} after {@code address}. */
    public static InetAddress addOffset(InetAddress address, int offset) throws UnknownHostException {
        int value = ByteBuffer.wrap(address.getAddress()).getInt() + offset;
        return InetAddress.getByAddress(
                ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
    }

    public void startNodes(int nodeCount, List<String> options) throws IOException {
        Files.createDirectories(directory);
        addMembers(nodeCount);
        List<Object> arguments =
                new ArrayList<>(List.of("--nodes", nodeCount, "--base-address", baseAddress.getHostAddress()));
        arguments.addAll(START_OPTIONS);
        arguments.addAll(options);
        runCommand("start", arguments.toArray());
    }

    /** Runs {@code rondo cluster COMMAND} on this cluster. A set of nodes becomes a comma-separated list. */
    public void runCommand(String command, Object... arguments) throws IOException {
        List<String> words = new ArrayList<>(List.of("cluster", command, "--dir", directory.toString()));
        for (Object argument : arguments) {
            words.add(
                    argument instanceof Set<?> nodes
                            ? nodes.stream().map(String::valueOf).sorted().collect(Collectors.joining(","))
                            : argument.toString());
        }
        String description = command + " " + String.join(" ", words.subList(4, words.size()));
        appendToLog("started: " + description);
        runner.runCommand(words);
        appendToLog("finished: " + description);
    }

    /** The nodes that belong to the cluster, joining and leaving ones included. */
    public Map<Integer, InetSocketAddress> getMembers() {
        return members;
    }

    /** The zone of every node that was ever a member. */
    public Map<Integer, String> getZones() {
        return IntStream.rangeClosed(1, lastNode.get())
                .boxed()
                .collect(Collectors.toMap(node -> node, node -> "z" + getZone(node)));
    }

    /** Stores each member's metrics beside its log, for the diagnosis of a failed run. */
    public void saveMetrics() throws IOException, InterruptedException {
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (Map.Entry<Integer, InetSocketAddress> member : members.entrySet()) {
                URI uri = URI.create("http://" + member.getValue().getHostString() + ":" + HTTP_PORT + "/metrics");
                try {
                    client.send(HttpRequest.newBuilder(uri).timeout(HTTP_TIMEOUT).build(),
                            HttpResponse.BodyHandlers.ofFile(getNodeDirectory(member.getKey()).resolve("metrics.txt")));
                } catch (IOException e) {
                    appendToLog("no metrics at " + uri + ": " + e);
                }
            }
        }
    }

    /** Registers the nodes that the next {@code start} or {@code add} creates. */
    Set<Integer> addMembers(int count) throws UnknownHostException {
        Set<Integer> added = new HashSet<>();
        while (added.size() < count) {
            int node = lastNode.incrementAndGet();
            members.put(node, new InetSocketAddress(addOffset(baseAddress, node - 1), CQL_PORT));
            added.add(node);
        }
        return added;
    }

    void removeMember(int node) {
        members.remove(node);
    }

    static int getZone(int node) {
        return (node - 1) % ZONE_COUNT + 1;
    }

    Path getNodeDirectory(int node) {
        return directory.resolve("node" + node);
    }

    boolean isRunning(int node) throws IOException {
        Path pidFile = getNodeDirectory(node).resolve("pid");
        return Files.exists(pidFile)
                && Files.readString(pidFile)
                        .lines()
                        .limit(1)
                        .anyMatch(pid -> ProcessHandle.of(Long.parseLong(pid)).isPresent());
    }

    @Override
    public void close() {
        try {
            runCommand("kill", "--all");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    synchronized void appendToLog(String message) throws IOException {
        Files.writeString(
                directory.resolve("commands.log"),
                Instant.now() + " " + message + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }
}

package io.rondo.verify.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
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
    /** With this start option, each zone is a datacenter, and {@link #REGION_ROUND_TRIP_MILLIS} apply throughout. */
    public static final String REGIONS_OPTION = "--datacenters=" + DATACENTER + ",dc2,dc3";

    public static final int CQL_PORT = 9042;
    static final int ZONE_COUNT = 3;

    private static final Map<String, Integer> REGION_ROUND_TRIP_MILLIS = Map.of("z1,z2", 60, "z1,z3", 90, "z2,z3", 150);
    private static final int FIRST_SPARE_OFFSET = 100;
    private static final int SPARE_HOST_COUNT = 100;

    /** Light nodes, with few ranges so that a short run has many requests on each, and scrubs each several times. */
    private static final List<String> START_OPTIONS = List.of(
            "--profile=small", "--loops=2", "--ranges=64", "--set=scrub_interval_ms=100", "--set=sweep_interval_ms=5");
    /** These change the fault file and then wait for each running node to read it, so they must not overlap. */
    private static final Set<String> EXCLUSIVE_COMMANDS =
            Set.of("skew", "delay", "loss", "partition", "heal", "pause", "resume");

    private final CommandRunner initialRunner;
    private final CommandRunner upgradedRunner;
    private final Path directory;
    private final InetAddress baseAddress;
    private final NavigableMap<Integer, InetSocketAddress> members = new ConcurrentSkipListMap<>();
    private final AtomicInteger lastNode = new AtomicInteger();
    private final Object faultFileLock = new Object();
    private volatile CommandRunner runner;
    private volatile boolean isUpgraded;
    private volatile boolean hasRegions;
    private int allocatedHostCount;

    /** A node runs the release of the runner that has started it. The runners differ only for {@link UpgradeFaults}. */
    public LocalCluster(
            CommandRunner initialRunner, CommandRunner upgradedRunner, Path directory, InetAddress baseAddress) {
        this.initialRunner = initialRunner;
        this.upgradedRunner = upgradedRunner;
        this.runner = initialRunner;
        isUpgraded = initialRunner.equals(upgradedRunner);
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
        hasRegions = options.contains(REGIONS_OPTION);
        delayRegions();
    }

    /** Ends the faults of the network and the clocks. */
    void healFaults() throws IOException {
        runCommand("heal");
        delayRegions();
    }

    private void delayRegions() throws IOException {
        if (hasRegions) {
            for (Map.Entry<String, Integer> delay : REGION_ROUND_TRIP_MILLIS.entrySet()) {
                runCommand("delay", "--between", delay.getKey(), "--rtt-ms", delay.getValue());
            }
        }
    }

    /** Runs {@code rondo cluster COMMAND} on this cluster. A set of nodes becomes a comma-separated list. */
    void runCommand(String command, Object... arguments) throws IOException {
        List<String> words = new ArrayList<>(List.of("cluster", command));
        for (Object argument : arguments) {
            words.add(
                    argument instanceof Set<?> nodes
                            ? nodes.stream().map(String::valueOf).sorted().collect(Collectors.joining(","))
                            : argument.toString());
        }
        String description = String.join(" ", words);
        words.addAll(List.of("--dir", directory.toString()));
        appendToLog("started: " + description);
        if (EXCLUSIVE_COMMANDS.contains(command)) {
            synchronized (faultFileLock) {
                runner.runCommand(words);
            }
        } else {
            runner.runCommand(words);
        }
        appendToLog("finished: " + description);
    }

    /** Selects the release that runs the following commands. */
    void selectRelease(boolean usesUpgradedRelease) {
        runner = usesUpgradedRelease ? upgradedRunner : initialRunner;
    }

    /** Whether no node runs the initial release of an upgrade. */
    public boolean isUpgraded() {
        return isUpgraded;
    }

    void markUpgraded() {
        isUpgraded = true;
    }

    boolean isUpgradedReleaseSelected() {
        return runner.equals(upgradedRunner);
    }

    /** The JSON output of {@code rondo admin status} through {@code node}. */
    String readAdminStatus(int node) throws IOException {
        return runner.runCommand(List.of("admin", "status", "--json", "--host", getHost(node)));
    }

    void confirmDisk(int node) throws IOException {
        appendToLog(runner.runCommand(List.of("admin", "confirm-disk", "--host", getHost(node)))
                .strip());
    }

    /** Runs a {@code rondo} command that takes {@code --host}. */
    void runAtNode(int node, List<String> arguments) throws IOException {
        List<String> words = new ArrayList<>(arguments);
        words.addAll(List.of("--host", getHost(node)));
        appendToLog("started: " + String.join(" ", words));
        runner.runCommand(words);
    }

    String runWithoutNode(List<String> arguments) throws IOException {
        return runner.runCommand(arguments);
    }

    Path getDirectory() {
        return directory;
    }

    /** The nodes that belong to the cluster, joining and leaving ones included. */
    public Map<Integer, InetSocketAddress> getMembers() {
        return members;
    }

    String getHost(int node) throws UnknownHostException {
        InetSocketAddress address = members.get(node);
        return (address == null ? addOffset(baseAddress, node - 1) : address.getAddress()).getHostAddress();
    }

    /** Kills {@code node}, and has it start at {@code host} from now on. */
    void setHost(int node, String host) throws IOException {
        runCommand("set-address", "--node", node, "--addresses", host);
        members.put(node, new InetSocketAddress(InetAddress.ofLiteral(host), CQL_PORT));
    }

    /** An address of this run that no member has. */
    synchronized String allocateHost() throws UnknownHostException {
        InetAddress address = addOffset(baseAddress, FIRST_SPARE_OFFSET + allocatedHostCount++ % SPARE_HOST_COUNT);
        return members.containsValue(new InetSocketAddress(address, CQL_PORT))
                ? allocateHost()
                : address.getHostAddress();
    }

    /** The zone of every node that was ever a member. */
    public Map<Integer, String> getZones() {
        return IntStream.rangeClosed(1, lastNode.get())
                .boxed()
                .collect(Collectors.toMap(node -> node, node -> "z" + getZone(node)));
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

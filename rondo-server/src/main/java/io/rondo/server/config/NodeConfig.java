package io.rondo.server.config;

import io.rondo.cql.ddl.Replication;
import io.rondo.membership.MembershipConfig;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.protocol.Limits;
import io.rondo.protocol.Settings;
import io.rondo.protocol.txn.TxnId;
import io.rondo.storage.StorageOptions;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The validated configuration of a node. {@code docs/configuration.md} describes each key.
 *
 * @param loopCount null to use the data directory's, or one for each processor until the node has joined a cluster
 * @param engineSettings from the loop count
 * @param tlsDirectory null for plain text
 * @param faultFile null for a node without fault injection
 */
public record NodeConfig(
        MembershipConfig membership,
        InetAddress listenAddress,
        SeedResolver seedResolver,
        Path dataDirectory,
        @Nullable Integer loopCount,
        long storageMemoryBytes,
        IntFunction<Settings> engineSettings,
        LiveSettings liveSettings,
        Duration announcementWindow,
        @Nullable Path tlsDirectory,
        @Nullable Path faultFile) {
    public static final int MAX_LOOP_COUNT = Long.SIZE;

    private static final long DEFAULT_ANNOUNCEMENT_WINDOW_MICROS = 30_000_000;

    /** Throws {@link ConfigException} if a key is unknown, missing or invalid. */
    public static NodeConfig parse(ConfigValues values) {
        Optional<InetAddress> broadcastAddress = values.find("broadcast_address", NodeConfig::parseAddress);
        Optional<InetAddress> clientAddress = values.find("broadcast_rpc_address", NodeConfig::parseAddress);
        InetAddress address = values.find(
                        "address", broadcastAddress.isPresent() ? Addresses::resolve : NodeConfig::parseAddress)
                .orElse(InetAddress.getLoopbackAddress());
        Optional<String> zone = values.findText("zone");
        String datacenter =
                values.find("datacenter", NodeConfig::parseDatacenter).orElse(NodeDescriptor.DEFAULT_DATACENTER);
        double weight = values.find("weight", NodeConfig::parseWeight).orElse(NodeDescriptor.DEFAULT_WEIGHT);
        Optional<Path> dataDirectory = values.findPath("data_directory");
        int peerPort = findPort(values, "peer_port", Addresses.PEER_PORT);
        int clientPort = findPort(values, "client_port", Addresses.CLIENT_PORT);
        int adminPort = findPort(values, "admin_port", Addresses.ADMIN_PORT);
        SeedResolver seedResolver = values.find("seeds", text -> new SeedResolver(parseSeeds(text, peerPort)))
                .orElseGet(() -> new SeedResolver(List.of()));
        int replacedNodeId =
                values.findInteger("replace_node", 1, TxnId.MAX_NODE_ID).orElse(0);
        int maxLearners = values.findInteger("max_concurrent_moves", 1, Integer.MAX_VALUE)
                .orElse(MembershipConfig.DEFAULT_MAX_LEARNERS_PER_NODE);
        Optional<Integer> loopCount = values.findInteger("loop_count", 1, MAX_LOOP_COUNT);
        long storageMemoryBytes = values.findBytes("storage_memory_bytes", StorageOptions.MIN_MEMORY_BYTES)
                .orElseGet(() -> Math.max(
                        StorageOptions.MIN_MEMORY_BYTES,
                        (getMachineMemoryBytes() - Runtime.getRuntime().maxMemory()) / 2));
        LiveSettings liveSettings = LiveSettings.createDefault(
                        loopCount.orElse(Runtime.getRuntime().availableProcessors()))
                .withValues(values);
        IntFunction<Settings> engineSettings = parseEngineSettings(values, liveSettings.streamingBytesPerSecond());

        long announcementWindowMicros =
                values.findMicros("announcement_window_ms").orElse(DEFAULT_ANNOUNCEMENT_WINDOW_MICROS);
        Optional<Path> tlsDirectory = values.findPath("tls_directory");
        boolean isInsecure = values.findBoolean("insecure").orElse(false);
        Optional<Path> faultFile = values.findPath("fault_file");
        values.rejectUnknownKeys();

        if (!address.isLoopbackAddress() && tlsDirectory.isEmpty() && !isInsecure) {
            throw new ConfigException("address " + address.getHostAddress()
                    + " is not a loopback address: set tls_directory (see 'rondo admin certificates'), or pass"
                    + " --insecure to give everyone who can reach it full access");
        }
        NodeDescriptor descriptor = new NodeDescriptor(
                new Address(broadcastAddress.orElse(address).getHostAddress(), peerPort),
                clientPort,
                adminPort,
                getRequired(zone, "zone"),
                NodeDescriptor.CURRENT_RELEASE,
                clientAddress.map(InetAddress::getHostAddress).orElse(null),
                datacenter,
                weight);
        return new NodeConfig(
                new MembershipConfig(descriptor, seedResolver.getAddresses(), replacedNodeId, maxLearners),
                address,
                seedResolver,
                getRequired(dataDirectory, "data_directory"),
                loopCount.orElse(null),
                storageMemoryBytes,
                engineSettings,
                liveSettings,
                Duration.of(announcementWindowMicros, ChronoUnit.MICROS),
                tlsDirectory.orElse(null),
                faultFile.orElse(null));
    }

    /** The physical memory, or the limit of the container. */
    public static long getMachineMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
                .getTotalMemorySize();
    }

    public NodeDescriptor getDescriptor() {
        return membership.descriptor();
    }

    public InetSocketAddress getSocketAddress(int port) {
        return new InetSocketAddress(listenAddress, port);
    }

    private static IntFunction<Settings> parseEngineSettings(ConfigValues values, long streamingBytesPerSecond) {
        Settings defaults = Settings.createDefault();
        long requestTimeoutMicros = values.findMicros("request_timeout_ms").orElse(defaults.requestTimeoutMicros());
        long minRetryMicros = values.findMicros("min_retry_ms").orElse(defaults.minRetryMicros());
        long barrierIntervalMicros = values.findMicros("barrier_interval_ms").orElse(defaults.barrierIntervalMicros());
        long maxLagMicros = values.findMicros("max_lag_ms").orElse(defaults.maxLagMicros());
        long checkpointBytes = values.findBytes("checkpoint_bytes", 1).orElse(defaults.checkpointBytes());
        long halfHeapBytes = Runtime.getRuntime().maxMemory() / 2;
        // The index of the history takes up to a tenth of this on the heap.
        long historyBytes =
                values.findBytes("history_bytes", 0).orElse(Math.min(defaults.historyBytes(), halfHeapBytes));
        int maxRequests =
                values.findInteger("max_requests", 1, Integer.MAX_VALUE).orElse(defaults.maxRequests());
        int maxBatchCommands =
                values.findInteger("max_batch_commands", 1, 1 << 16).orElse(defaults.maxBatchCommands());

        return loopCount -> new Settings(
                requestTimeoutMicros,
                minRetryMicros,
                barrierIntervalMicros,
                maxLagMicros,
                checkpointBytes,
                historyBytes,
                defaults.chunkBytes(),
                maxRequests,
                maxBatchCommands,
                defaults.anchorUseRatio(),
                defaults.maxInputBytes(),
                Math.min(defaults.maxStateBytes(), halfHeapBytes / loopCount),
                streamingBytesPerSecond,
                Limits.createDefault(requestTimeoutMicros));
    }

    private static InetAddress parseAddress(String text) {
        InetAddress address = Addresses.resolve(text);
        ConfigValues.checkValue(
                !address.isAnyLocalAddress(),
                "expected an address at which others reach this node; address may be a wildcard only with broadcast_address");
        return address;
    }

    /** The name becomes a key of each keyspace's replication options. */
    private static String parseDatacenter(String text) {
        ConfigValues.checkValue(
                !text.isBlank() && !Replication.RESERVED_KEYS.contains(text),
                "expected a name other than " + Replication.RESERVED_KEYS);
        return text;
    }

    private static double parseWeight(String text) {
        double weight = text.matches("\\d{1,4}(\\.\\d{1,2})?") ? Double.parseDouble(text) : 0;
        ConfigValues.checkValue(weight > 0, "expected a number from 0.01 to 9999.99 with at most two decimals");
        return weight;
    }

    private static List<Address> parseSeeds(String text, int defaultPort) {
        return Stream.of(text.split(",", -1))
                .filter(seed -> !seed.isBlank())
                .map(seed -> Addresses.parseUnresolved(seed, defaultPort))
                .toList();
    }

    private static int findPort(ConfigValues values, String key, int defaultPort) {
        return values.findInteger(key, 1, Addresses.MAX_PORT).orElse(defaultPort);
    }

    private static <T> T getRequired(Optional<T> value, String key) {
        return value.orElseThrow(
                () -> new ConfigException("%s is required: set it in the configuration file, or pass --%s"
                        .formatted(key, key.replace('_', '-'))));
    }
}

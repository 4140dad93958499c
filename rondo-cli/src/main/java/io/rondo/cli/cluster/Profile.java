package io.rondo.cli.cluster;

import io.rondo.server.config.NodeConfig;
import io.rondo.storage.StorageOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** How a local cluster sizes its nodes. */
enum Profile {
    /** The nodes share half of the machine's memory. */
    DEFAULT,
    /** For hundreds of nodes on one machine. */
    SMALL;

    private static final int MAX_DEFAULT_LOOP_COUNT = 4;
    private static final long MAX_HEAP_MIB = 4096;
    private static final long MIN_HEAP_MIB = 256;
    private static final long UNPINNED_INITIAL_HEAP_BYTES = 2L << 30;

    /** The output of {@code bin/train}, beside the native libraries. */
    private static final String AOT_CACHE_NAME = "node.aot";

    /** @param cpusPerNode 0 if the nodes are not pinned */
    List<String> getJvmOptions(int nodeCount, int cpusPerNode) {
        List<String> options = new ArrayList<>(getSizeOptions(nodeCount, cpusPerNode));
        options.addAll(getCacheOptions(Path.of(System.getProperty("java.library.path"))));
        return options;
    }

    /** The options for the cache of {@code bin/train}, or none if {@code libraryDirectory} has no cache. */
    List<String> getCacheOptions(Path libraryDirectory) {
        Path cacheFile = libraryDirectory.resolve(AOT_CACHE_NAME);
        if (!Files.isReadable(cacheFile)) {
            return List.of();
        }
        String cacheOption = "-XX:AOTCache=" + cacheFile;
        return switch (this) {
            case DEFAULT -> List.of(cacheOption);
            case SMALL ->
                List.of(
                        cacheOption,
                        // Without relocation, the nodes share the pages of the cache.
                        "-XX:+UnlockDiagnosticVMOptions",
                        "-XX:ArchiveRelocationMode=0");
        };
    }

    private List<String> getSizeOptions(int nodeCount, int cpusPerNode) {
        return switch (this) {
            case DEFAULT -> getDefaultJvmOptions(nodeCount, cpusPerNode);
            case SMALL ->
                List.of(
                        "-Xms16m",
                        "-Xmx256m",
                        "-Xmn8m",
                        "-XX:-UseG1GC",
                        "-XX:MaxTenuringThreshold=15",
                        "-XX:-UseTransparentHugePages",
                        "-XX:-AlwaysPreTouch",
                        "-XX:MaxHeapFreeRatio=70",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:ActiveProcessorCount=1",
                        "-XX:ReservedCodeCacheSize=32m");
        };
    }

    /** @param cpusPerNode 0 if the nodes are not pinned */
    Map<String, String> getSettings(int nodeCount, int cpusPerNode) {
        int processorShare =
                Math.clamp(Runtime.getRuntime().availableProcessors() / nodeCount, 1, MAX_DEFAULT_LOOP_COUNT);
        return switch (this) {
            case DEFAULT ->
                Map.ofEntries(
                        Map.entry("loop_count", String.valueOf(cpusPerNode > 0 ? cpusPerNode : processorShare)),
                        Map.entry("storage_memory_bytes", getShareMib(nodeCount) + "MiB"));
            case SMALL ->
                Map.ofEntries(
                        Map.entry("loop_count", "1"),
                        Map.entry("storage_memory_bytes", String.valueOf(StorageOptions.MIN_MEMORY_BYTES)),
                        Map.entry("checkpoint_bytes", "4MiB"),
                        Map.entry("history_bytes", "32MiB"),
                        Map.entry("scrub_interval_ms", "30000"),
                        Map.entry("sweep_interval_ms", "3000"),
                        Map.entry("announcement_window_ms", "1000"),
                        Map.entry("max_requests", "4096"));
        };
    }

    /** Pinned nodes are for measurements, and start with their whole heap, as in production. Others start sooner. */
    private static List<String> getDefaultJvmOptions(int nodeCount, int cpusPerNode) {
        List<String> options = new ArrayList<>();
        options.add("-Xmx" + getShareMib(nodeCount) + "m");
        if (cpusPerNode == 0) {
            // Unlike -Xms, this yields to a lower -Xmx of the user.
            options.add("-XX:InitialRAMPercentage="
                    + Math.min(100, 100.0 * UNPINNED_INITIAL_HEAP_BYTES / NodeConfig.getMachineMemoryBytes()));
        }
        return options;
    }

    /** The heap of one node, and also its storage memory. */
    private static long getShareMib(int nodeCount) {
        return Math.clamp((NodeConfig.getMachineMemoryBytes() >> 20) / 4 / nodeCount, MIN_HEAP_MIB, MAX_HEAP_MIB);
    }
}

package io.rondo.verify.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The archive of a {@link LocalCluster}, and its faults. The location is a symbolic link, which an outage points at a regular file. */
public final class LocalArchive {
    private static final int OUTAGE_PER_HOLD_TIME = 3;

    private final LocalCluster cluster;
    private final Path link;
    private final Path objectDirectory;

    public LocalArchive(LocalCluster cluster) {
        this.cluster = cluster;
        link = cluster.getDirectory().toAbsolutePath().resolve("archive");
        objectDirectory = link.resolveSibling("archive-objects");
    }

    /** Fails every access to the store for up to 12 s. That excuses no failed request. */
    public static void interruptStore(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalArchive archive = new LocalArchive(injector.getCluster());
        archive.setLinkTarget(Files.writeString(archive.link.resolveSibling("archive-outage"), ""));
        Thread.sleep((long) OUTAGE_PER_HOLD_TIME * FaultInjector.chooseHoldMillis(random));
        archive.setLinkTarget(archive.objectDirectory);
    }

    /** Creates and truncates an unrelated table. Concurrent faults may fail those statements. */
    public static void changeSchema(FaultInjector injector, RandomGenerator random) throws IOException {
        String script = """
                CREATE KEYSPACE IF NOT EXISTS unrelated WITH replication = {'class': 'NetworkTopologyStrategy'};
                CREATE TABLE unrelated.table%1$d (id int PRIMARY KEY);
                TRUNCATE unrelated.table%1$d""".formatted(random.nextInt(Integer.MAX_VALUE));
        LocalCluster cluster = injector.getCluster();
        try {
            cluster.runAtNode(injector.chooseNodes(1, random).iterator().next(), List.of("shell", "-e", script));
        } catch (IOException e) {
            cluster.appendToLog("schema change failed: " + e.getMessage());
        }
    }

    public void startArchive() throws IOException {
        setLinkTarget(Files.createDirectories(objectDirectory));
        runAdminCommand("archive", "start", "--base-interval", "15s");
    }

    /** Creates {@code targetTable} with the rows that {@code table} had at {@code time}. */
    public void restoreTable(String table, String targetTable, Instant time) throws IOException {
        runAdminCommand("restore", "--time", time.toString(), "--table", table, "--into", targetTable);
    }

    /** Returns once {@code time} can be restored, and throws after the monitor's timeout. */
    public void waitUntilRestorable(Instant time) throws IOException, InterruptedException {
        new ClusterMonitor(cluster)
                .retryUntilDone(() -> runAdminCommand("restore", "--verify-only", "--time", time.toString()));
    }

    /** The output of {@code rondo changes} since the previous call. */
    public String readChanges(List<String> tables) throws IOException {
        return cluster.runWithoutNode(List.of(
                "changes",
                "--location",
                "file://" + link,
                "--table",
                String.join(",", tables),
                "--cursor-file",
                link.resolveSibling("feed-cursor").toString()));
    }

    private void runAdminCommand(String... arguments) throws IOException {
        List<String> words = Stream.of(List.of("admin"), List.of(arguments), List.of("--location", "file://" + link))
                .flatMap(List::stream)
                .toList();
        cluster.runAtNode(cluster.getMembers().keySet().iterator().next(), words);
    }

    private void setLinkTarget(Path target) throws IOException {
        cluster.appendToLog("the archive's location points at " + target);
        Path newLink = Files.createSymbolicLink(link.resolveSibling("archive-new"), target);
        if (!newLink.toFile().renameTo(link.toFile())) {
            throw new IOException("cannot replace " + link);
        }
    }
}

package io.rondo.verify.fault;

import io.rondo.verify.Directories;
import io.rondo.verify.Tasks.Task;
import io.rondo.verify.history.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A node that restarts on an empty, old or corrupt disk. All disk faults of a run hit the same node, because data that
 * loses two of its three disks is not promised to survive.
 */
public final class DiskFaults {
    private static final int CORRUPTED_BYTE_COUNT = 3;

    private DiskFaults() {}

    public static void wipeDisk(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        int node = reserveNode(injector, random);
        restartOnDamagedDisk(injector, "wipe", node, () -> injector.getCluster().runCommand("wipe", "--node", node));
    }

    /** Copies a stopped node's disk, lets the node run on, and then restarts it on the copy. */
    public static void rollBackDisk(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        int node = reserveNode(injector, random);
        Path data = cluster.getNodeDirectory(node).resolve("data");
        Path copy = cluster.getNodeDirectory(node).resolve("old-data");
        // After a pause the copy has the node's current incarnation, so only the journal position reveals its age.
        boolean pause = random.nextBoolean();
        injector.recordFault(
                "copy disk",
                Fault.Effect.DOWN,
                Set.of(node),
                () -> cluster.runCommand(pause ? "pause" : "kill", "--node", node),
                () -> Directories.copyTree(data, copy),
                () -> cluster.runCommand(pause ? "resume" : "restart", "--node", node));
        Thread.sleep(FaultInjector.chooseHoldMillis(random));
        restartOnDamagedDisk(injector, "old disk", node, () -> {
            Directories.deleteTree(data);
            Files.move(copy, data);
        });
    }

    public static void corruptDisk(FaultInjector injector, RandomGenerator random)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        int node = reserveNode(injector, random);
        restartOnDamagedDisk(injector, "corrupt disk", node, () -> {
            for (Path file : Directories.listTree(cluster.getNodeDirectory(node).resolve("data"))) {
                if (Files.isRegularFile(file) && random.nextInt(3) == 0) {
                    cluster.appendToLog("corrupted " + file + " at " + corruptFile(file, random));
                }
            }
        });
    }

    /** Flips bits before the file's trailing zeros, which are preallocated space, and returns their offsets. */
    private static List<Integer> corruptFile(Path file, RandomGenerator random) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int usedLength = bytes.length;
        while (usedLength > 0 && bytes[usedLength - 1] == 0) {
            usedLength--;
        }
        List<Integer> offsets = usedLength == 0
                ? List.of()
                : random.ints(CORRUPTED_BYTE_COUNT, 0, usedLength).boxed().toList();
        offsets.forEach(offset -> bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE)));
        Files.write(file, bytes);
        return offsets;
    }

    private static int reserveNode(FaultInjector injector, RandomGenerator random) throws IOException {
        Optional<Integer> earlier = injector.findNodeWithLostDisk();
        return injector.reserveNodes(1, node -> earlier.orElse(node).equals(node), random)
                .iterator()
                .next();
    }

    private static void restartOnDamagedDisk(FaultInjector injector, String description, int node, Task damage)
            throws IOException, InterruptedException {
        LocalCluster cluster = injector.getCluster();
        injector.recordLostDisk(node);
        injector.recordFault(
                description,
                Fault.Effect.DOWN,
                Set.of(node),
                () -> cluster.runCommand("kill", "--node", node),
                damage,
                () -> cluster.runCommand("restart", "--node", node));
        injector.releaseNodes(Set.of(node));
    }
}

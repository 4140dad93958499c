package io.rondo.cli.backup;

import static java.util.Objects.requireNonNull;

import io.rondo.archive.format.UnreadableObjectException;
import io.rondo.cli.api.AdminClient;
import io.rondo.membership.state.Address;
import io.rondo.protocol.backup.RowImporter;
import io.rondo.protocol.ring.Ranges;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.admin.RingStatus;
import io.rondo.server.restore.ImportRequest;
import io.rondo.server.restore.ImportStep;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Drives the {@linkplain RowImporter imports} of a cluster restore, at most {@code jobsPerNode} at a time on each node. Thread-safe. */
final class ReplicaImporter {
    private static final Duration ROUTING_LIFETIME = Duration.ofSeconds(2);
    private static final byte[] NO_ROWS = new byte[0];

    /** One node's part of an import. {@code ranges} are those of the target cluster. */
    record Replica(AdminClient client, Address address, UUID importId, BitSet ranges) {
        void sendRows(byte[] block) throws IOException {
            client.runOperation(address, "restore/import-rows", new ImportStep(importId, block).encode());
        }

        void sendStep(String step) throws IOException {
            client.runOperation(address, "restore/" + step, new ImportStep(importId, NO_ROWS).encode());
        }
    }

    /** Returns once every replica has stored its rows durably. */
    @FunctionalInterface
    interface RowSender<T> {
        T sendRows(List<Replica> replicas) throws IOException, InterruptedException;
    }

    /** @param refusal why no import may start in this epoch, or null */
    private record Routing(
            RingStatus ring,
            Map<Integer, ClusterStatus.Member> membersById,
            @Nullable String refusal,
            long expiryNanos) {}

    private final RestoreTarget target;
    private final Ranges sourceRanges;
    private final Ranges targetRanges;
    private final int jobsPerNode;
    private final PrintWriter progress;
    private final Map<Integer, Semaphore> slotsByNodeId = new ConcurrentHashMap<>();
    private final AtomicBoolean hasReportedFailure = new AtomicBoolean();
    private @Nullable Routing routing;

    /** Every member has reached this epoch. None starts below the first. */
    private int commonEpoch = 1;

    ReplicaImporter(RestoreTarget target, Ranges sourceRanges, Ranges targetRanges, RangeRunner runner) {
        this.target = target;
        this.sourceRanges = sourceRanges;
        this.targetRanges = targetRanges;
        this.jobsPerNode = runner.parallelism();
        this.progress = runner.progress();
    }

    /** The number of source ranges in one target range. They must share a job, because two imports of one range invalidate each other. */
    int getAlignment() {
        return Math.max(1, sourceRanges.dataRangeCount() / targetRanges.dataRangeCount());
    }

    boolean needsRange(Replica replica, int sourceRange) {
        return replica.ranges().intersects(findTargetRanges(List.of(sourceRange)));
    }

    /** Returns the result of {@code sender}, or nothing if the caller must commit the rows of the source's {@code ranges} instead. */
    <T> Optional<T> tryImport(List<Integer> ranges, RowSender<T> sender) throws IOException, InterruptedException {
        Routing current = refreshRouting();
        List<Semaphore> slots = new ArrayList<>();
        try {
            SortedMap<Integer, BitSet> rangesByNodeId = assignRanges(current, findTargetRanges(ranges));
            // All jobs take their slots in the order of the node IDs, so they cannot deadlock.
            for (int nodeId : rangesByNodeId.keySet()) {
                Semaphore slot = slotsByNodeId.computeIfAbsent(nodeId, _ -> new Semaphore(jobsPerNode, true));
                slot.acquire();
                slots.add(slot);
            }
            List<Replica> replicas = startImports(current, rangesByNodeId);
            T result = sender.sendRows(replicas);
            for (Replica replica : replicas) {
                replica.sendStep("confirm-import");
            }
            return Optional.of(result);
        } catch (UnreadableObjectException e) {
            throw e;
        } catch (IOException e) {
            if (!hasReportedFailure.getAndSet(true)) {
                progress.println("Some ranges are restored with transactions, which is slower: " + e.getMessage());
            }
            return Optional.empty();
        } finally {
            slots.forEach(Semaphore::release);
        }
    }

    private List<Replica> startImports(Routing current, SortedMap<Integer, BitSet> rangesByNodeId) throws IOException {
        UUID importId = UUID.randomUUID();
        List<Replica> replicas = new ArrayList<>();
        for (Map.Entry<Integer, BitSet> entry : rangesByNodeId.entrySet()) {
            Replica replica = new Replica(
                    target.client.bindToNode(entry.getKey()),
                    requireNonNull(current.membersById().get(entry.getKey())).getAdminAddress(),
                    importId,
                    entry.getValue());
            replica.client()
                    .runOperation(
                            replica.address(),
                            "restore/start-import",
                            new ImportRequest(
                                    importId,
                                    current.ring().epoch(),
                                    replica.ranges().stream().boxed().toList()));
            replicas.add(replica);
        }
        return replicas;
    }

    private SortedMap<Integer, BitSet> assignRanges(Routing current, BitSet ranges) throws IOException {
        if (current.refusal() != null) {
            throw new IOException(current.refusal());
        }
        SortedMap<Integer, BitSet> rangesByNodeId = new TreeMap<>();
        for (RingStatus.Run run : current.ring().runs()) {
            BitSet runRanges = new BitSet();
            runRanges.set(targetRanges.getRange(run.firstToken()), targetRanges.getRange(run.lastToken()) + 1);
            runRanges.and(ranges);
            for (int nodeId : runRanges.isEmpty() ? List.<Integer>of() : run.replicas()) {
                ClusterStatus.Member member = current.membersById().get(nodeId);
                if (member == null || !member.isUp()) {
                    throw new IOException("node " + nodeId + " is down");
                }
                rangesByNodeId.computeIfAbsent(nodeId, _ -> new BitSet()).or(runRanges);
            }
        }
        return rangesByNodeId;
    }

    private BitSet findTargetRanges(List<Integer> ranges) {
        BitSet overlapping = new BitSet();
        for (int range : ranges) {
            overlapping.set(
                    targetRanges.getRange(sourceRanges.getFirstToken(range)),
                    targetRanges.getRange(sourceRanges.getLastToken(range)) + 1);
        }
        return overlapping;
    }

    private synchronized Routing refreshRouting() throws IOException, InterruptedException {
        if (routing == null || System.nanoTime() - routing.expiryNanos() >= 0) {
            routing = target.nodes.runWithRetries(0, this::readRouting);
        }
        return routing;
    }

    /** The members are read after the ring, so they include every node that has ever held a range and can hold one again. */
    private Routing readRouting(Address node) throws IOException {
        RingStatus ring = target.client.getRing(node);
        List<ClusterStatus.Member> members =
                target.client.getClusterStatus(node).nodes();
        String refusal = ring.epoch() <= commonEpoch ? null : findLaggingMember(members, ring.epoch());
        commonEpoch = refusal == null ? Math.max(commonEpoch, ring.epoch()) : commonEpoch;
        return new Routing(
                ring,
                members.stream().collect(Collectors.toMap(ClusterStatus.Member::id, Function.identity())),
                refusal,
                System.nanoTime() + ROUTING_LIFETIME.toNanos());
    }

    /** A node that has missed an epoch may still have a range that it has lost. If that returns to it, it would catch up from a journal, which lacks imported rows. */
    private @Nullable String findLaggingMember(List<ClusterStatus.Member> members, int epoch) {
        for (ClusterStatus.Member member : members) {
            try {
                if (!member.isUp()
                        || target.client
                                        .bindToNode(member.id())
                                        .getRing(member.getAdminAddress())
                                        .epoch()
                                < epoch) {
                    return "node " + member.id() + " has not confirmed epoch " + epoch;
                }
            } catch (IOException e) {
                return String.valueOf(e.getMessage());
            }
        }
        return null;
    }
}

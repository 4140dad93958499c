package io.rondo.cli.backup;

import static java.util.Objects.requireNonNull;

import io.rondo.cli.admin.AdminClient;
import io.rondo.membership.state.Address;
import io.rondo.protocol.backup.BackupChunk;
import io.rondo.protocol.backup.BackupRequest;
import io.rondo.protocol.backup.BackupSource;
import io.rondo.protocol.ring.Ranges;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.admin.RingStatus;
import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.backup.LeaseRequest;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One backup. It copies each range's rows from one replica, chooses a point above every timestamp in them, and copies the
 * outcomes below that point from the same replica. If a replica fails, a new attempt copies the rows of its ranges again,
 * and all outcomes up to a new point.
 */
public final class Backup {
    private static final int MAX_ATTEMPTS = 5;
    private static final long RENEWAL_INTERVAL_MICROS = BackupSource.LEASE_MICROS / 6;
    private static final Duration BARRIER_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private record RowCopy(Address source, Manifest.FileDigest digest) {}

    /** A failure of a replica, as opposed to one of the local disk, which no further attempt would repair. */
    private static final class SourceException extends IOException {
        SourceException(int range, @Nullable String reason) {
            super("range " + range + ": " + reason);
        }
    }

    private final AdminClient client;
    private final Address contact;
    private final Path directory;
    private final RangeRunner runner;
    private final long backupId = new SecureRandom().nextLong();
    private final Set<Address> leaseHolders = ConcurrentHashMap.newKeySet();
    private final Map<Integer, RowCopy> rowCopies = new ConcurrentHashMap<>();
    private final AtomicLong boundMicros = new AtomicLong();
    private volatile String lastFailure = "";

    public Backup(AdminClient client, Address contact, Path directory, RangeRunner runner) {
        this.client = client;
        this.contact = contact;
        this.directory = directory;
        this.runner = runner;
    }

    public Manifest writeBackup() throws IOException, InterruptedException {
        // Without retries, so that a wrong host or credential fails at once.
        UUID clusterId = client.getClusterStatus(contact).clusterId();
        Ranges ranges = new Ranges(readMetadata().dataRangeCount());
        createDirectory();
        try (ScheduledExecutorService renewer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = renewer.scheduleAtFixedRate(
                    () -> sendLeaseRequests("renew", BackupRequest.NO_POINT),
                    0,
                    RENEWAL_INTERVAL_MICROS,
                    TimeUnit.MICROSECONDS);
            for (int attempt = 1; ; attempt++) {
                Optional<Manifest> manifest = runAttempt(clusterId, ranges, attempt);
                if (manifest.isPresent()) {
                    manifest.get().write(directory);
                    return manifest.get();
                }
                if (attempt == MAX_ATTEMPTS) {
                    throw new IOException("the backup is incomplete after " + attempt + " attempts: " + lastFailure);
                }
                runner.progress().println("Retrying: " + lastFailure);
                Thread.sleep(RETRY_DELAY);
            }
        } finally {
            sendLeaseRequests("release", BackupRequest.NO_POINT);
        }
    }

    /** Only the owner may read a new directory, because it holds every row and the password hashes. */
    private void createDirectory() throws IOException {
        DurableFiles.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        try (Stream<Path> files = Files.list(directory)) {
            if (files.findAny().isPresent()) {
                throw new IOException(directory + " is not empty");
            }
        }
    }

    private Optional<Manifest> runAttempt(UUID clusterId, Ranges ranges, int attempt)
            throws IOException, InterruptedException {
        int rangeCount = ranges.dataRangeCount();
        ClusterStatus cluster = client.getClusterStatus(contact);
        RingStatus ring = client.getRing(contact);
        runner.runPhase("Copying rows", rangeCount, range -> {
            if (!rowCopies.containsKey(range)) {
                List<Address> sources = findSources(cluster, ring, ranges.getFirstToken(range));
                Collections.rotate(sources, range + attempt);
                copyRows(range, sources);
            }
        });
        if (rowCopies.size() < rangeCount) {
            return Optional.empty();
        }
        // Registers that are equal before the point is chosen and after barriers have passed it are those at the point.
        BackupMetadata metadata = readMetadata();
        long pointMicros = Math.max(boundMicros.get(), metadata.clusterMicros());
        sendLeaseRequests("renew", pointMicros);
        Map<Integer, Manifest.RangeFiles> files = new ConcurrentSkipListMap<>();
        runner.runPhase("Copying outcomes", rangeCount, range -> {
            RowCopy rows = requireNonNull(rowCopies.get(range));
            try {
                Manifest.FileDigest outcomes =
                        copyChunks(rows.source(), range, pointMicros, Manifest.getOutcomeFile(directory, range));
                files.put(range, new Manifest.RangeFiles(rows.digest(), outcomes));
            } catch (SourceException e) {
                lastFailure = String.valueOf(e.getMessage());
                rowCopies.remove(range);
            }
        });
        if (files.size() < rangeCount) {
            return Optional.empty();
        }
        if (!readMetadata().hasSameRegisters(metadata)) {
            lastFailure = "the schema or the roles changed while the outcomes were copied";
            return Optional.empty();
        }
        return Optional.of(new Manifest(clusterId, pointMicros, metadata, List.copyOf(files.values())));
    }

    /** The live replicas of {@code token} that no move is adding or removing, or if there is none, the other live ones. */
    private static List<Address> findSources(ClusterStatus cluster, RingStatus ring, long token) {
        RingStatus.Run run = ring.runs().stream()
                .filter(candidate -> candidate.firstToken() <= token && token <= candidate.lastToken())
                .findFirst()
                .orElseThrow();
        List<ClusterStatus.Member> replicas = cluster.nodes().stream()
                .filter(member -> member.isUp() && run.replicas().contains(member.id()))
                .toList();
        List<ClusterStatus.Member> remaining = replicas.stream()
                .filter(member -> run.targetReplicas().contains(member.id()))
                .toList();
        return (remaining.isEmpty() ? replicas : remaining)
                .stream()
                        .map(member -> new Address(member.address(), member.adminPort()))
                        .collect(Collectors.toCollection(ArrayList::new));
    }

    private void copyRows(int range, List<Address> sources) throws IOException, InterruptedException {
        String failure = "range " + range + " has no live replica";
        for (Address source : sources) {
            leaseHolders.add(source);
            try {
                Manifest.FileDigest digest =
                        copyChunks(source, range, BackupRequest.NO_POINT, Manifest.getRowFile(directory, range));
                rowCopies.put(range, new RowCopy(source, digest));
                return;
            } catch (SourceException e) {
                failure = String.valueOf(e.getMessage());
            }
        }
        lastFailure = failure;
    }

    private Manifest.FileDigest copyChunks(Address source, int range, long pointMicros, Path file)
            throws IOException, InterruptedException {
        try (BlockFile output = new BlockFile(file)) {
            byte[] cursor = new byte[0];
            BackupChunk chunk;
            do {
                chunk = fetchChunk(source, new BackupRequest(backupId, range, pointMicros, cursor));
                output.appendBlock(chunk.writes());
                boundMicros.accumulateAndGet(chunk.boundMicros(), Math::max);
                cursor = chunk.cursor();
            } while (chunk.status() == BackupChunk.Status.MORE);
            return output.syncContents();
        }
    }

    /** A barrier timeout ends the backup: it needs a majority of the range, so another source would not help. */
    private BackupChunk fetchChunk(Address source, BackupRequest request) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + BARRIER_TIMEOUT.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            BackupChunk chunk;
            try {
                chunk = client.sendRequest(source, "backup/chunk", request, BackupChunk.class);
            } catch (IOException e) {
                throw new SourceException(request.range(), e.getMessage());
            }
            if (chunk.status() == BackupChunk.Status.UNAVAILABLE) {
                throw new SourceException(
                        request.range(), source + " lags, has restarted, or no longer has the range's history");
            }
            if (chunk.status() != BackupChunk.Status.PENDING) {
                return chunk;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new IOException("range %d completed no barrier within %d s; check 'rondo admin status'"
                .formatted(request.range(), BARRIER_TIMEOUT.toSeconds()));
    }

    private BackupMetadata readMetadata() throws IOException, InterruptedException {
        return Retries.runWithRetries(_ -> client.sendRequest(contact, "backup/metadata", null, BackupMetadata.class));
    }

    /** A failure is only reported: a lost renewal fails a later chunk, and a lease that is not released expires. */
    private void sendLeaseRequests(String operation, long pointMicros) {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            leaseHolders.forEach(node -> executor.execute(() -> {
                try {
                    client.runQuickOperation(node, "backup/" + operation, new LeaseRequest(backupId, pointMicros));
                } catch (IOException e) {
                    runner.progress().println("Cannot " + operation + " the lease: " + e.getMessage());
                }
            }));
        }
    }
}

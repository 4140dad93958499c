package io.rondo.cli.backup;

import static java.util.Objects.requireNonNull;

import io.rondo.cli.api.AdminClient;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.horizon.Horizon;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.membership.state.Address;
import io.rondo.protocol.backup.WriteBlocks;
import io.rondo.protocol.row.Write;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.backup.DrainRequest;
import io.rondo.server.backup.RestoreRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/**
 * One restore. Each key is written with its final value alone, because a write that has timed out may still be applied
 * after later ones. So requests can be repeated, and sent in any order.
 */
public final class Restore {
    private static final int MAX_ROWS_PER_REQUEST = 1024;
    private static final int MAX_BYTES_PER_REQUEST = 512 << 10;
    private static final long MAX_OVERLAY_BYTES = 256 << 20;

    /** Sends an idempotent request to the cluster until it succeeds, first to the node at {@code nodeIndex}. */
    @FunctionalInterface
    private interface StepSender {
        void sendStep(int nodeIndex, String step, Object request) throws IOException, InterruptedException;
    }

    private final AdminClient unboundClient;
    private final Address contact;
    private final Path directory;
    private final RangeRunner runner;

    public Restore(AdminClient client, Address contact, Path directory, RangeRunner runner) {
        this.unboundClient = client;
        this.contact = contact;
        this.directory = directory;
        this.runner = runner;
    }

    /** Checks the manifest and every file of the backup in {@code directory}, without a cluster. */
    public static Manifest verifyBackup(Path directory, RangeRunner runner) throws IOException, InterruptedException {
        Manifest manifest = Manifest.read(directory);
        if (manifest.metadata().decodeSchema().isRestoring()) {
            throw new IOException(
                    directory + " is incomplete: it is the backup of a cluster whose restore had not finished");
        }
        runner.runPhase("Verifying checksums", manifest.ranges().size(), range -> {
            Manifest.RangeFiles files = manifest.ranges().get(range);
            BlockFile.verifyDigest(Manifest.getRowFile(directory, range), files.rows());
            BlockFile.verifyDigest(Manifest.getOutcomeFile(directory, range), files.outcomes());
        });
        return manifest;
    }

    public Manifest restoreBackup() throws IOException, InterruptedException {
        Manifest manifest = verifyBackup(directory, runner);
        ClusterStatus cluster = unboundClient.getClusterStatus(contact);
        AdminClient client = unboundClient.bindToCluster(cluster.clusterId());
        NodeSelector nodes = new NodeSelector(cluster.nodes().stream()
                .filter(ClusterStatus.Member::isUp)
                .map(ClusterStatus.Member::getAdminAddress)
                .toList());
        StepSender steps = (nodeIndex, step, request) ->
                nodes.runWithRetries(nodeIndex, node -> client.runOperation(node, "restore/" + step, request));
        Horizon horizon = readHorizon(manifest);
        BackupMetadata target = new NodeSelector(List.of(contact))
                .runWithRetries(0, node -> client.sendRequest(node, "backup/metadata", null, BackupMetadata.class));
        if (target.calendarMicros() == 0) {
            throw new IOException(
                    contact + " runs a release before 0.6.0; upgrade it, or restore with its own release");
        }
        long wallClockMicros = TimeShift.readWallClockMicros();
        client.runOperation(contact, "restore/start", inheritHorizon(manifest, horizon, target, wallClockMicros));
        try {
            runner.runPhase(
                    "Restoring rows",
                    manifest.ranges().size(),
                    range -> restoreRange(
                            range,
                            new RowSender(steps, range, TimeShift.create(manifest, range, target, wallClockMicros))));
            steps.sendStep(0, "fence", Map.of());
            runner.runPhase(
                    "Draining writes",
                    target.dataRangeCount(),
                    range -> steps.sendStep(range, "drain", new DrainRequest(range)));
            steps.sendStep(0, "end", Map.of());
        } catch (IOException e) {
            throw new IOException(
                    "the restore is incomplete; erase the cluster and restore again: " + e.getMessage(), e);
        }
        return manifest;
    }

    private Horizon readHorizon(Manifest manifest) throws IOException, InterruptedException {
        AtomicReference<Horizon> horizon = new AtomicReference<>(Horizon.EMPTY);
        BlockFile.WriteVisitor merger = write -> {
            if (write instanceof Write.Put row && Horizon.isKey(row.key())) {
                horizon.accumulateAndGet(Horizon.decode(row.value()), Horizon::merge);
            }
        };
        runner.runPhase("Reading horizons", manifest.ranges().size(), range -> {
            BlockFile.readLastBlock(Manifest.getRowFile(directory, range), merger);
            BlockFile.readWrites(Manifest.getOutcomeFile(directory, range), merger);
        });
        return requireNonNull(horizon.get());
    }

    /** The horizons move into the schema, because the new cluster may have other ranges and lower timestamps. */
    private static BackupMetadata inheritHorizon(
            Manifest manifest, Horizon horizon, BackupMetadata target, long wallClockMicros) {
        BackupMetadata metadata = manifest.metadata();
        long nowMicros = Math.max(target.clusterMicros(), wallClockMicros);
        long latestMicros = Math.max(nowMicros, Math.max(target.calendarMicros(), metadata.calendarMicros()));
        Schema schema = metadata.decodeSchema();
        long highestPointMicros = manifest.ranges().stream()
                .mapToLong(Manifest.RangeFiles::pointMicros)
                .max()
                .orElseThrow();
        InheritedHorizon inherited = schema.inheritedHorizon()
                .withRestoreMicros(latestMicros)
                .toRestored(horizon, Math.min(nowMicros / 1000, RequestId.getFirstRetainedMillis(highestPointMicros)));
        return new BackupMetadata(
                metadata.dataRangeCount(),
                metadata.clusterMicros(),
                metadata.calendarMicros(),
                new SchemaCodec().encode(schema.toRestored(inherited, true)),
                metadata.roles());
    }

    /** Reads the files once for each interval of keys whose outcomes fit the memory for one range. */
    private void restoreRange(int range, RowSender sender) throws IOException, InterruptedException {
        long maxBytes = Math.min(MAX_OVERLAY_BYTES, Runtime.getRuntime().maxMemory() / 4 / runner.parallelism());
        byte[] startKey = new byte[0];
        while (startKey != null) {
            OutcomeOverlay overlay = new OutcomeOverlay(startKey, maxBytes);
            BlockFile.readWrites(Manifest.getOutcomeFile(directory, range), overlay::addWrite);
            BlockFile.readWrites(Manifest.getRowFile(directory, range), write -> {
                if (write instanceof Write.Put row
                        && overlay.coversKey(row.key())
                        && !overlay.supersedesKey(row.key())) {
                    sender.addRow(row);
                }
            });
            for (Map.Entry<byte[], byte[]> row : overlay.getRows().entrySet()) {
                sender.addRow(new Write.Put(row.getKey(), row.getValue()));
            }
            startKey = overlay.getEndKey();
        }
        sender.flushRows();
    }

    /** Sends batches of rows to the nodes in turn. */
    private static final class RowSender {
        private final StepSender steps;
        private final List<Write> rows = new ArrayList<>();
        private final TimeShift shift;
        private int nodeIndex;
        private long byteCount;

        RowSender(StepSender steps, int nodeIndex, TimeShift shift) {
            this.shift = shift;
            this.steps = steps;
            this.nodeIndex = nodeIndex;
        }

        void addRow(Write.Put row) throws IOException, InterruptedException {
            if (Horizon.isKey(row.key())) {
                return;
            }
            // The largest row fills a request by itself.
            if (row.key().length + row.value().length >= MAX_BYTES_PER_REQUEST) {
                flushRows();
            }
            rows.add(shift.applyTo(row));
            byteCount += row.key().length + row.value().length;
            if (rows.size() >= MAX_ROWS_PER_REQUEST || byteCount >= MAX_BYTES_PER_REQUEST) {
                flushRows();
            }
        }

        void flushRows() throws IOException, InterruptedException {
            if (!rows.isEmpty()) {
                RestoreRequest request = new RestoreRequest(WriteBlocks.encode(rows));
                steps.sendStep(nodeIndex, "write", request);
                nodeIndex++;
                rows.clear();
                byteCount = 0;
            }
        }
    }
}

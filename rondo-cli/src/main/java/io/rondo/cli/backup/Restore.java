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
import io.rondo.protocol.txn.Timestamp;
import io.rondo.server.admin.ClusterStatus;
import io.rondo.server.backup.BackupMetadata;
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

    private final AdminClient client;
    private final Address contact;
    private final Path directory;
    private final RangeRunner runner;

    public Restore(AdminClient client, Address contact, Path directory, RangeRunner runner) {
        this.client = client;
        this.contact = contact;
        this.directory = directory;
        this.runner = runner;
    }

    /** Checks the manifest and every file of the backup in {@code directory}, without a cluster. */
    public static Manifest verifyBackup(Path directory, RangeRunner runner) throws IOException, InterruptedException {
        Manifest manifest = Manifest.read(directory);
        runner.runPhase("Verifying checksums", manifest.ranges().size(), range -> {
            Manifest.RangeFiles files = manifest.ranges().get(range);
            BlockFile.verifyDigest(Manifest.getRowFile(directory, range), files.rows());
            BlockFile.verifyDigest(Manifest.getOutcomeFile(directory, range), files.outcomes());
        });
        return manifest;
    }

    public Manifest restoreBackup() throws IOException, InterruptedException {
        Manifest manifest = verifyBackup(directory, runner);
        List<Address> nodes = client.getClusterStatus(contact).nodes().stream()
                .filter(ClusterStatus.Member::isUp)
                .map(ClusterStatus.Member::getAdminAddress)
                .toList();
        Horizon horizon = readHorizon(manifest);
        long clusterMicros = Retries.runWithRetries(
                        _ -> client.sendRequest(contact, "backup/metadata", null, BackupMetadata.class))
                .clusterMicros();
        long wallClockMicros = TimeShift.readWallClockMicros();
        client.runOperation(
                contact,
                "restore/metadata",
                inheritHorizon(manifest, horizon, Math.max(clusterMicros, wallClockMicros)));
        try {
            runner.runPhase(
                    "Restoring rows",
                    manifest.ranges().size(),
                    range -> restoreRange(
                            range,
                            nodes,
                            TimeShift.create(
                                    clusterMicros
                                            - Timestamp.toClusterMicros(
                                                    manifest.ranges().get(range).pointMicros()),
                                    wallClockMicros - manifest.wallClockMicros())));
            Retries.runWithRetries(_ -> client.runOperation(contact, "restore/finish", Map.of()));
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
    private static BackupMetadata inheritHorizon(Manifest manifest, Horizon horizon, long nowMicros) {
        BackupMetadata metadata = manifest.metadata();
        if (metadata.schema().length == 0) {
            return metadata;
        }
        SchemaCodec codec = new SchemaCodec();
        Schema schema = codec.decode(metadata.schema());
        long highestPointMicros = manifest.ranges().stream()
                .mapToLong(Manifest.RangeFiles::pointMicros)
                .max()
                .orElseThrow();
        InheritedHorizon inherited = schema.inheritedHorizon()
                .toRestored(horizon, Math.min(nowMicros / 1000, RequestId.getFirstRetainedMillis(highestPointMicros)));
        return new BackupMetadata(
                metadata.dataRangeCount(),
                metadata.clusterMicros(),
                codec.encode(schema.toRestored(inherited, true)),
                metadata.roles());
    }

    private void restoreRange(int range, List<Address> nodes, TimeShift shift)
            throws IOException, InterruptedException {
        OutcomeOverlay overlay = new OutcomeOverlay();
        BlockFile.readWrites(Manifest.getOutcomeFile(directory, range), overlay::addWrite);
        RowSender sender = new RowSender(nodes, range, shift);
        BlockFile.readWrites(Manifest.getRowFile(directory, range), write -> {
            if (write instanceof Write.Put row && !overlay.supersedesKey(row.key())) {
                sender.addRow(row);
            }
        });
        for (Map.Entry<byte[], byte[]> row : overlay.getRows().entrySet()) {
            sender.addRow(new Write.Put(row.getKey(), row.getValue()));
        }
        sender.flushRows();
    }

    /** Sends batches of rows to the nodes in turn. */
    private final class RowSender {
        private final List<Address> nodes;
        private final List<Write> rows = new ArrayList<>();
        private final TimeShift shift;
        private int nodeIndex;
        private long byteCount;

        RowSender(List<Address> nodes, int nodeIndex, TimeShift shift) {
            this.shift = shift;
            this.nodes = nodes;
            this.nodeIndex = nodeIndex;
        }

        void addRow(Write.Put row) throws IOException, InterruptedException {
            if (Horizon.isKey(row.key())) {
                return;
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
                Retries.runWithRetries(attemptIndex -> client.runOperation(
                        nodes.get((nodeIndex + attemptIndex) % nodes.size()), "restore/rows", request));
                nodeIndex++;
                rows.clear();
                byteCount = 0;
            }
        }
    }
}

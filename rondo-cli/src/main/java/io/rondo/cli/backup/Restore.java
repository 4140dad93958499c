package io.rondo.cli.backup;

import static java.util.Objects.requireNonNull;

import io.rondo.archive.format.WriteSource;
import io.rondo.archive.restore.RowMerger;
import io.rondo.cli.api.AdminClient;
import io.rondo.cql.horizon.Horizon;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.protocol.backup.WriteBlocks;
import io.rondo.protocol.row.Write;
import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.backup.RestoreRequest;
import io.rondo.server.backup.RowBatcher;
import io.rondo.server.backup.TimeShift;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/**
 * One restore. Each key is written with its final value alone, because a write that has timed out may still be applied
 * after later ones. So requests can be repeated, and sent in any order.
 */
public final class Restore {
    private static final long MAX_OVERLAY_BYTES = 256 << 20;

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
        RestoreTarget target = new RestoreTarget(unboundClient, contact);
        Horizon horizon = readHorizon(manifest);
        RestoreTarget.Snapshot snapshot = target.readSnapshot();
        long highestPointMicros = manifest.ranges().stream()
                .mapToLong(Manifest.RangeFiles::pointMicros)
                .max()
                .orElseThrow();
        target.startRestore(addIdCutoff(manifest, snapshot.wallClockMicros()), horizon, highestPointMicros, snapshot);
        try {
            runner.runPhase("Restoring rows", manifest.ranges().size(), range -> {
                TimeShift shift = TimeShift.create(
                        manifest.metadata(),
                        manifest.ranges().get(range).pointMicros(),
                        manifest.wallClockMicros(),
                        snapshot.metadata(),
                        snapshot.wallClockMicros());
                restoreRange(target, range, shift);
            });
            target.finishRestore(runner, snapshot);
        } catch (IOException e) {
            throw new IOException(
                    "the restore is incomplete; erase the cluster and restore again: " + e.getMessage(), e);
        }
        return manifest;
    }

    private Horizon readHorizon(Manifest manifest) throws IOException, InterruptedException {
        AtomicReference<Horizon> horizon = new AtomicReference<>(Horizon.EMPTY);
        WriteSource.Visitor merger = write -> {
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

    /** Sends the batches of rows to the nodes in turn. */
    private void restoreRange(RestoreTarget target, int range, TimeShift shift)
            throws IOException, InterruptedException {
        AtomicInteger nodeIndex = new AtomicInteger(range);
        RowBatcher batcher = new RowBatcher(rows ->
                target.sendStep(nodeIndex.getAndIncrement(), "write", new RestoreRequest(WriteBlocks.encode(rows))));
        RowMerger.mergeRows(
                visitor -> BlockFile.readWrites(Manifest.getRowFile(directory, range), visitor),
                visitor -> BlockFile.readWrites(Manifest.getOutcomeFile(directory, range), visitor),
                Math.min(MAX_OVERLAY_BYTES, Runtime.getRuntime().maxMemory() / 4 / runner.parallelism()),
                row -> {
                    if (!Horizon.isKey(row.key())) {
                        batcher.addRow(shift.applyTo(row));
                    }
                });
        batcher.flushRows();
    }

    /** A cluster from before release 0.6.0 may have run that release until the backup, unless its schema has a cutoff. */
    private static BackupMetadata addIdCutoff(Manifest manifest, long wallClockMicros) {
        BackupMetadata source = manifest.metadata();
        long backupMillis = Math.min(manifest.wallClockMicros(), wallClockMicros) / 1000;
        long cutoffMillis = ClusterState.getFoundingMicros(manifest.clusterId()) > 0 ? 0 : backupMillis;
        byte[] schema = new SchemaCodec().encode(source.decodeSchema().withIdCutoff(cutoffMillis, backupMillis));
        return new BackupMetadata(
                source.dataRangeCount(),
                source.clusterMicros(),
                source.calendarMicros(),
                schema,
                source.roles(),
                source.clockGaps());
    }
}

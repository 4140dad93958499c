package io.rondo.cli.backup;

import static java.util.Objects.requireNonNullElse;

import io.rondo.archive.catalog.Catalog;
import io.rondo.archive.catalog.CatalogLoader;
import io.rondo.archive.catalog.RangePlan;
import io.rondo.archive.format.Archive;
import io.rondo.cli.api.AdminClient;
import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.horizon.Horizon;
import io.rondo.cql.row.Partition;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import io.rondo.membership.state.Address;
import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.backup.TimeShift;
import io.rondo.server.format.Json;
import io.rondo.server.restore.FinishTableRequest;
import io.rondo.server.restore.JobRequest;
import io.rondo.server.restore.JobResult;
import io.rondo.server.restore.RestoreJob;
import io.rondo.server.restore.RestoreProgress;
import io.rondo.server.restore.RestoredTables;
import io.rondo.server.restore.RowSelection;
import io.rondo.server.restore.TableRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One restore from an archive. This process lists the archive and hands out the ranges, and the nodes read and write the rows. They check every
 * object before the first write. The cluster stores the progress, so a second run continues the first, on any machine.
 */
public final class ArchiveRestore implements AutoCloseable {
    /**
     * What was restored or verified.
     *
     * @param rowBytes the size of the rows that this run has read
     */
    public record Summary(UUID clusterId, String time, long rowBytes) {}

    /** What every run of one restore must share. */
    record Definition(UUID clusterId, String time, long pointMicros, TimeShift shift, String selectionDigest) {}

    private static final Duration RECENT_TIME = Duration.ofSeconds(15);
    private static final byte[] NO_BYTES = new byte[0];

    private final String location;
    private final String keyFile;
    private final @Nullable Instant time;
    private final RangeRunner runner;
    private final Archive archive;

    /** A null {@code time} stands for the latest restorable one, or for that of the restore which is resumed. */
    public ArchiveRestore(String location, String keyFile, @Nullable Instant time, RangeRunner runner)
            throws IOException {
        this.location = location;
        this.keyFile = keyFile;
        this.time = time;
        this.runner = runner;
        this.archive = Archive.openExisting(location, keyFile);
    }

    /** Reads every object that a restore would, in this process. */
    public Summary verifyArchive() throws IOException, InterruptedException {
        ArchivePoint point = openPoint(null);
        RowSelection selection = selectAllRows(point.readMetadata());
        ArchivePoint.Total total = point.runJobs(
                "Verifying objects",
                selectRanges(selection),
                runner,
                (_, plans) -> new RestoreJob(createRequest(point, plans, selection, null), _ -> {}).runJob());
        return new Summary(archive.getClusterId(), formatTime(point), total.byteCount());
    }

    public Summary restoreCluster(AdminClient client, Address contact) throws IOException, InterruptedException {
        RestoreTarget target = new RestoreTarget(client, contact);
        RestoreTarget.Snapshot snapshot = target.readSnapshot();
        boolean hasSchema = snapshot.metadata().schema().length > 0;
        Definition definition = findDefinition(target, Partition.NO_TABLE, "");
        if (hasSchema
                && (definition == null || !snapshot.metadata().decodeSchema().isRestoring())) {
            throw new IOException(
                    "the cluster has or had a schema; restore into a newly created cluster, or pass --table");
        }
        ArchivePoint point = openPoint(definition);
        BackupMetadata metadata = point.readMetadata();
        if (metadata.decodeSchema().isRestoring()) {
            throw new IOException(
                    "the archived cluster was itself being restored at " + formatTime(point) + "; choose a later time");
        }
        RowSelection selection = selectAllRows(metadata);
        if (definition == null || !hasSchema) {
            Horizon horizon = verifyOnNodes(target, point, selection).horizon();
            snapshot = target.readSnapshot();
            definition = saveDefinition(target, Partition.NO_TABLE, createDefinition(point, metadata, snapshot, ""));
            target.startRestore(metadata, horizon, point.micros, snapshot);
        }
        try {
            Summary summary = writeRows(target, point, selection, definition);
            target.finishRestore(runner, snapshot);
            return summary;
        } catch (IOException e) {
            throw createResumableFailure(e);
        }
    }

    public Summary restoreTable(AdminClient client, Address contact, TableSelection tables)
            throws IOException, InterruptedException {
        RestoreTarget target = new RestoreTarget(client, contact);
        Schema liveSchema = target.readSnapshot().metadata().decodeSchema();
        Table existing = findTable(liveSchema, tables.target());
        Definition definition = existing != null && RestoredTables.isIncomplete(existing)
                ? findDefinition(target, existing.id(), tables.computeDigest())
                : null;
        ArchivePoint point = openPoint(definition);
        BackupMetadata metadata = point.readMetadata();
        Table source = findTable(metadata.decodeSchema(), tables.source());
        if (source == null) {
            throw new IOException("table " + tables.source() + " did not exist at " + formatTime(point));
        }
        List<byte[]> partitionKeys = tables.serializePartitionKeys(source);
        TableRequest request =
                tables.createRequest(metadata, definition == null ? formatTime(point) : definition.time());
        try {
            var _ = RestoredTables.createTable(liveSchema, request, 0);
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
        if (definition == null) {
            var _ = verifyOnNodes(
                    target, point, new RowSelection(Set.of(source.id()), Partition.NO_TABLE, partitionKeys));
        }
        target.sendStep(0, "create-table", request);
        try {
            RestoreTarget.Snapshot snapshot = target.readSnapshot();
            Table table = findTable(snapshot.metadata().decodeSchema(), tables.target());
            if (table == null) {
                throw new IOException("table " + tables.target() + " was dropped");
            }
            definition = saveDefinition(
                    target, table.id(), createDefinition(point, metadata, snapshot, tables.computeDigest()));
            Summary summary = writeRows(
                    target, point, new RowSelection(Set.of(source.id()), table.id(), partitionKeys), definition);
            target.sendStep(0, "finish-table", new FinishTableRequest(table.id()));
            target.drainRanges(runner, snapshot);
            return summary;
        } catch (IOException e) {
            throw createResumableFailure(e);
        }
    }

    @Override
    public void close() {
        archive.close();
    }

    private ArchivePoint openPoint(@Nullable Definition resumed) throws IOException, InterruptedException {
        CatalogLoader loader = new CatalogLoader(archive);
        Catalog catalog = loader.loadCatalog();
        if (resumed != null) {
            runner.progress().println("Resuming the restore as of " + resumed.time());
            return new ArchivePoint(archive, loader, catalog, resumed.pointMicros());
        }
        // A time of a few seconds ago is still on its way into the archive.
        for (int attempt = 0;
                attempt < RECENT_TIME.toSeconds() && time != null && isPending(catalog, time);
                attempt++) {
            Thread.sleep(Duration.ofSeconds(1));
            catalog = loader.loadCatalog();
        }
        return new ArchivePoint(archive, loader, catalog, catalog.resolvePoint(time));
    }

    private static boolean isPending(Catalog catalog, Instant requestedTime) throws IOException {
        return Duration.between(requestedTime, Instant.now()).abs().compareTo(RECENT_TIME) < 0
                && !catalog.getWindows().isEmpty()
                && catalog.resolvePoint(requestedTime)
                        > catalog.getWindows().getLast().lastMicros();
    }

    private String formatTime(ArchivePoint point) {
        return (time == null ? point.getTime() : time).toString();
    }

    private Definition createDefinition(
            ArchivePoint point, BackupMetadata source, RestoreTarget.Snapshot snapshot, String selectionDigest) {
        TimeShift shift = TimeShift.create(
                source, point.micros, source.calendarMicros(), snapshot.metadata(), snapshot.wallClockMicros());
        return new Definition(archive.getClusterId(), formatTime(point), point.micros, shift, selectionDigest);
    }

    /** That of an earlier run, or null. Fails if that run has restored something else. */
    private @Nullable Definition findDefinition(RestoreTarget target, int tableId, String selectionDigest)
            throws IOException, InterruptedException {
        byte[] encoded = updateProgress(target, new RestoreProgress(tableId, NO_BYTES, NO_BYTES))
                .definition();
        if (encoded.length == 0) {
            return null;
        }
        Definition stored = Json.MAPPER.readValue(encoded, Definition.class);
        checkDefinition(stored, selectionDigest, time == null || time.toString().equals(stored.time()));
        return stored;
    }

    /** Returns the definition of the first run, which may be a concurrent one. */
    private Definition saveDefinition(RestoreTarget target, int tableId, Definition definition)
            throws IOException, InterruptedException {
        Definition stored = Json.MAPPER.readValue(
                updateProgress(target, new RestoreProgress(tableId, Json.encodeLine(definition), NO_BYTES))
                        .definition(),
                Definition.class);
        checkDefinition(stored, definition.selectionDigest(), stored.pointMicros() == definition.pointMicros());
        return stored;
    }

    private void checkDefinition(Definition stored, String selectionDigest, boolean hasSameTime) throws IOException {
        if (!hasSameTime
                || !stored.clusterId().equals(archive.getClusterId())
                || !stored.selectionDigest().equals(selectionDigest)) {
            throw new IOException(
                    "the target has another restore, of cluster %s as of %s; repeat that command to resume it, or choose a new %s"
                            .formatted(
                                    stored.clusterId(),
                                    stored.time(),
                                    selectionDigest.isEmpty() ? "cluster" : "table"));
        }
    }

    private ArchivePoint.Total verifyOnNodes(RestoreTarget target, ArchivePoint point, RowSelection selection)
            throws IOException, InterruptedException {
        return point.runJobs(
                "Verifying objects",
                selectRanges(selection),
                scaleToCluster(target),
                (jobIndex, plans) -> runOnNode(target, jobIndex, () -> createRequest(point, plans, selection, null)));
    }

    private Summary writeRows(RestoreTarget target, ArchivePoint point, RowSelection selection, Definition definition)
            throws IOException, InterruptedException {
        byte[] encoded = Json.encodeLine(definition);
        BitSet ranges = selectRanges(selection);
        ranges.andNot(
                BitSet.valueOf(updateProgress(target, new RestoreProgress(selection.newTableId(), NO_BYTES, NO_BYTES))
                        .finishedRanges()));
        ArchivePoint.Total total =
                point.runJobs("Restoring rows", ranges, scaleToCluster(target), (jobIndex, plans) -> {
                    JobResult result = runOnNode(
                            target, jobIndex, () -> createRequest(point, plans, selection, definition.shift()));
                    if (result.unreadableKey().isEmpty()) {
                        var _ = updateProgress(
                                target,
                                new RestoreProgress(
                                        selection.newTableId(),
                                        encoded,
                                        collectRanges(plans).toByteArray()));
                    }
                    return result;
                });
        return new Summary(archive.getClusterId(), definition.time(), total.byteCount());
    }

    private RangeRunner scaleToCluster(RestoreTarget target) {
        return runner.withParallelism(runner.parallelism() * target.getNodeCount());
    }

    /** A null {@code shift} requests a dry run. */
    private JobRequest createRequest(
            ArchivePoint point, List<RangePlan> plans, RowSelection selection, @Nullable TimeShift shift) {
        BitSet ranges = collectRanges(plans);
        List<byte[]> partitionKeys = selection.partitionKeys().stream()
                .filter(key -> ranges.get(findRange(key)))
                .toList();
        return new JobRequest(
                UUID.randomUUID(),
                location,
                keyFile,
                point.micros,
                plans,
                new RowSelection(selection.tableIds(), selection.newTableId(), partitionKeys),
                requireNonNullElse(shift, TimeShift.NONE),
                shift == null,
                runner.parallelism());
    }

    private BitSet selectRanges(RowSelection selection) {
        BitSet ranges = new BitSet();
        ranges.set(
                0,
                archive.getRanges().dataRangeCount(),
                selection.partitionKeys().isEmpty());
        selection.partitionKeys().forEach(key -> ranges.set(findRange(key)));
        return ranges;
    }

    private int findRange(byte[] partitionKey) {
        return archive.getRanges().getRange(Murmur3Partitioner.getToken(partitionKey));
    }

    /** Rows of other table IDs belong to dropped or truncated tables, and await their deletion. */
    private static RowSelection selectAllRows(BackupMetadata metadata) {
        return new RowSelection(
                Stream.concat(
                                Stream.of(Partition.NO_TABLE),
                                metadata.decodeSchema().getTables().flatMap(Table::streamIds))
                        .collect(Collectors.toSet()),
                Partition.NO_TABLE,
                List.of());
    }

    private static JobResult runOnNode(RestoreTarget target, int jobIndex, Supplier<JobRequest> requests)
            throws IOException, InterruptedException {
        return target.nodes.runWithRetries(jobIndex, node -> {
            JobRequest request = requests.get();
            JobResult result;
            do {
                result = target.client.sendRequest(node, "restore/job", request, JobResult.class);
            } while (!result.isFinished() && !Thread.currentThread().isInterrupted());
            if (!result.isFinished()) {
                throw new InterruptedException();
            }
            return result;
        });
    }

    private static RestoreProgress updateProgress(RestoreTarget target, RestoreProgress progress)
            throws IOException, InterruptedException {
        return target.nodes.runWithRetries(
                0, node -> target.client.sendRequest(node, "restore/progress", progress, RestoreProgress.class));
    }

    private static BitSet collectRanges(List<RangePlan> plans) {
        BitSet ranges = new BitSet();
        plans.forEach(plan -> ranges.set(plan.range()));
        return ranges;
    }

    private static @Nullable Table findTable(Schema schema, TableSelection.Name name) {
        return schema.findTable(name.keyspace(), name.table());
    }

    private static IOException createResumableFailure(IOException cause) {
        return new IOException(
                "the restore is incomplete, and resumes if you repeat the command: " + cause.getMessage(), cause);
    }
}

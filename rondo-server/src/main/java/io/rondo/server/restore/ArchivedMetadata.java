package io.rondo.server.restore;

import io.rondo.archive.catalog.Catalog;
import io.rondo.archive.catalog.RangePlan;
import io.rondo.archive.catalog.Window;
import io.rondo.archive.format.Archive;
import io.rondo.archive.restore.PlanReader;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.register.RegisterRows;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.ClusterStateCodec;
import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.backup.BackupService;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;

/** The schema, the roles and the clock gaps of an archive. They are rows of the metadata range, so each point has its own version. */
public final class ArchivedMetadata {
    private ArchivedMetadata() {}

    public static BackupMetadata readMetadata(Archive archive, Catalog catalog, long pointMicros)
            throws IOException, InterruptedException {
        NavigableMap<byte[], byte[]> rows = readRows(archive, catalog, pointMicros);
        ClusterState state = decodeState(rows);
        return new BackupMetadata(
                archive.getRanges().dataRangeCount(),
                pointMicros,
                catalog.getCalendar().toCalendarMicros(pointMicros),
                BackupService.addLosses(
                        RegisterRows.readValue(RegisterName.SCHEMA, rows).bytes(), state),
                RegisterRows.readValue(RegisterName.ROLES, rows).bytes(),
                state.topology().clockGaps());
    }

    /** The cluster state at the latest restorable point of the metadata range. Empty before its first base copy. */
    public static Optional<ClusterState> readLatestState(Archive archive, Catalog catalog)
            throws IOException, InterruptedException {
        List<Window> windows = catalog.listWindows(archive.getRanges().getMetadataRange());
        return windows.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        decodeState(readRows(archive, catalog, windows.getLast().lastMicros())));
    }

    private static NavigableMap<byte[], byte[]> readRows(Archive archive, Catalog catalog, long pointMicros)
            throws IOException, InterruptedException {
        RangePlan plan = catalog.createPlan(archive.getRanges().getMetadataRange(), pointMicros);
        return PlanReader.readRows(archive, plan, pointMicros);
    }

    private static ClusterState decodeState(NavigableMap<byte[], byte[]> rows) {
        return ClusterStateCodec.decode(RegisterRows.readValue(RegisterName.CLUSTER, rows));
    }
}

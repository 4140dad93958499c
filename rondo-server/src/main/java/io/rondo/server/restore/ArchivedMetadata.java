package io.rondo.server.restore;

import io.rondo.archive.catalog.Catalog;
import io.rondo.archive.catalog.RangePlan;
import io.rondo.archive.format.Archive;
import io.rondo.archive.restore.PlanReader;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.register.RegisterRows;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.ClusterStateCodec;
import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.backup.BackupService;
import java.io.IOException;
import java.util.NavigableMap;

/** The schema, the roles and the clock gaps of an archive. They are rows of the metadata range, so each point has its own version. */
public final class ArchivedMetadata {
    private ArchivedMetadata() {}

    public static BackupMetadata readMetadata(Archive archive, Catalog catalog, long pointMicros)
            throws IOException, InterruptedException {
        RangePlan plan = catalog.createPlan(archive.getRanges().getMetadataRange(), pointMicros);
        NavigableMap<byte[], byte[]> rows = PlanReader.readRows(archive, plan, pointMicros);
        ClusterState state = ClusterStateCodec.decode(RegisterRows.readValue(RegisterName.CLUSTER, rows));
        return new BackupMetadata(
                archive.getRanges().dataRangeCount(),
                pointMicros,
                catalog.getCalendar().toCalendarMicros(pointMicros),
                BackupService.addLosses(
                        RegisterRows.readValue(RegisterName.SCHEMA, rows).bytes(), state),
                RegisterRows.readValue(RegisterName.ROLES, rows).bytes(),
                state.topology().clockGaps());
    }
}

package io.rondo.server.archive;

import static java.util.Objects.requireNonNullElse;

import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.rondo.archive.catalog.ArchiveContents;
import io.rondo.server.metrics.NodeMetrics;
import java.util.stream.Stream;

/** The metrics of the archive. Those of its contents are 0 except at the node that surveys it. */
public final class ArchiveMetrics {
    private ArchiveMetrics() {}

    public static Stream<MetricSnapshot> collectMetrics(ArchiveService service) {
        ArchiverStatus status = service.getStatus();
        ArchiveContents contents = service.findSurveyedContents();
        return Stream.of(
                NodeMetrics.createGauge(
                        "rondo_archive_spool_bytes", "Log segments that wait for their upload.", (double)
                                status.spoolBytes()),
                NodeMetrics.createGauge(
                        "rondo_archive_failing_tasks",
                        "Archive tasks whose last run has failed.",
                        status.errors().size()),
                NodeMetrics.createGauge(
                        "rondo_archive_lag_seconds",
                        "The age of the latest restorable time.",
                        contents == null
                                ? 0
                                : requireNonNullElse(
                                        contents.computeLagSeconds(status.calendarMicros()), Double.POSITIVE_INFINITY)),
                NodeMetrics.createGauge(
                        "rondo_archive_gaps",
                        "Periods of which the log lacks writes.",
                        contents == null ? 0 : contents.gaps().size()),
                NodeMetrics.createGauge(
                        "rondo_archive_unreadable_objects",
                        "Objects that are known to be missing or damaged.",
                        contents == null ? 0 : contents.problems().size()),
                NodeMetrics.createGauge(
                        "rondo_archive_bytes",
                        "The size of the archive.",
                        contents == null ? 0 : (double) contents.sizeBytes()));
    }
}

package io.rondo.server.archive;

import static java.util.Objects.requireNonNullElse;

import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.rondo.archive.catalog.ArchiveContents;
import io.rondo.server.metrics.NodeMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The metrics of a running archive. Those of its contents come only from the node that surveys it. */
public final class ArchiveMetrics {
    private ArchiveMetrics() {}

    public static Stream<MetricSnapshot> collectMetrics(ArchiveService service) {
        ArchiverStatus status = service.getStatus();
        ArchiveContents contents = service.findSurveyedContents();
        List<MetricSnapshot> metrics = new ArrayList<>();
        if (status.config() != null) {
            metrics.add(NodeMetrics.createGauge(
                    "rondo_archive_spool_bytes", "Log segments that wait for their upload.", (double)
                            status.spoolBytes()));
            metrics.add(NodeMetrics.createGauge(
                    "rondo_archive_failing_tasks",
                    "Archive tasks whose last run has failed.",
                    status.errors().size()));
        }
        if (contents != null) {
            metrics.add(NodeMetrics.createGauge(
                    "rondo_archive_lag_seconds",
                    "The age of the latest restorable time.",
                    requireNonNullElse(contents.computeLagSeconds(status.calendarMicros()), Double.POSITIVE_INFINITY)));
            metrics.add(NodeMetrics.createGauge(
                    "rondo_archive_gaps",
                    "Periods of which the log lacks writes.",
                    contents.gaps().size()));
            metrics.add(NodeMetrics.createGauge(
                    "rondo_archive_unreadable_objects",
                    "Objects that are known to be missing or damaged.",
                    contents.problems().size()));
            metrics.add(NodeMetrics.createGauge(
                    "rondo_archive_bytes", "The size of the archive.", (double) contents.sizeBytes()));
        }
        return metrics.stream();
    }
}

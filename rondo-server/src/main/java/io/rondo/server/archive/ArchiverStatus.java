package io.rondo.server.archive;

import io.rondo.protocol.ring.ArchiveConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /admin/archive/node}: the state of one node's tasks.
 *
 * @param config null if no archive is started
 * @param calendarMicros the node's estimate of the date
 * @param errors the failure of each task whose last run has failed
 */
public record ArchiverStatus(
        int nodeId, @Nullable ArchiveConfig config, long calendarMicros, long spoolBytes, List<String> errors) {}

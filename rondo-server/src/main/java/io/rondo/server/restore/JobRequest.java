package io.rondo.server.restore;

import io.rondo.archive.catalog.RangePlan;
import io.rondo.server.backup.TimeShift;
import java.util.List;
import java.util.UUID;

/**
 * The body of {@code POST /admin/restore/job}. It starts the job unless the node runs that already, and waits some seconds for its end.
 *
 * @param parallelism the number of jobs that share the node's memory
 */
public record JobRequest(
        UUID jobId,
        String location,
        String keyFile,
        long pointMicros,
        List<RangePlan> plans,
        RowSelection selection,
        TimeShift shift,
        Mode mode,
        int parallelism) {
    /** What becomes of the rows. */
    public enum Mode {
        /** The job only reads and checks the objects. */
        VERIFY,
        /** They go to this node's import with the ID {@code jobId}. */
        IMPORT,
        /** They are written by transactions. */
        COMMIT
    }
}

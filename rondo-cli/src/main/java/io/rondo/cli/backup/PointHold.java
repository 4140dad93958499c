package io.rondo.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rondo.archive.catalog.RestoreHolds;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.UUID;

/** The {@linkplain RestoreHolds hold} of one run of a restore. It outlasts the run if that leaves an incomplete target. */
final class PointHold implements AutoCloseable {
    private final ArchivePoint point;
    private final UUID restoreId;
    private final PrintWriter progress;
    private boolean isTargetIncomplete;

    /**
     * @param targetName equal in all runs of one restore
     * @param isResumed whether an earlier run has already held the point
     */
    PointHold(ArchivePoint point, String targetName, boolean isResumed, PrintWriter progress) throws IOException {
        this.point = point;
        this.restoreId = UUID.nameUUIDFromBytes(targetName.getBytes(UTF_8));
        this.progress = progress;
        this.isTargetIncomplete = isResumed;
        if (!tryAddHold() && !isResumed) {
            close();
            throw new IOException(
                    point.getTime() + " has just left the archive's retention period; choose a later time");
        }
    }

    void setTargetIncomplete(boolean isIncomplete) {
        isTargetIncomplete = isIncomplete;
    }

    @Override
    public void close() {
        try {
            if (!isTargetIncomplete) {
                new RestoreHolds(point.archive).removeHolds(restoreId, point.micros);
            }
        } catch (IOException e) {
            progress.println("Cannot remove the restore's hold, which expires by itself: " + e);
        }
    }

    /** A read-only copy of an archive must be restorable too. */
    private boolean tryAddHold() {
        try {
            return point.addHold(restoreId);
        } catch (IOException e) {
            progress.println("Cannot write a hold, so a running archive may delete this time during the restore: " + e);
            return true;
        }
    }
}

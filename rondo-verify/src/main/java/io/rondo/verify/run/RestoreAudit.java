package io.rondo.verify.run;

import io.rondo.verify.check.FeedChecker;
import io.rondo.verify.client.Recorder;
import io.rondo.verify.fault.LocalArchive;
import io.rondo.verify.history.Timeline;
import io.rondo.verify.workload.Keyspace;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Restores the tables of a run at random times. Their rows enter the history as reads at those times, so every checker applies. */
record RestoreAudit(LocalArchive archive, Recorder recorder, Timeline timeline) {
    private static final int TIME_COUNT = 4;

    /** The tolerated difference between a restored time and the client's clock. It equals the tolerance for TTLs. */
    private static final long MAX_CLOCK_ERROR_MICROS = 500_000;

    /** Reads the change feed of the tables, once it has every request so far. */
    List<String> findFeedViolations() throws IOException, InterruptedException {
        archive.waitUntilRestorable(timeline.toInstant(timeline.getMicros() + MAX_CLOCK_ERROR_MICROS));
        Keyspace keyspace = recorder.getKeyspace();
        return FeedChecker.findViolations(
                archive.readChanges(keyspace.getTableNames().stream()
                        .map(table -> keyspace.getName() + "." + table)
                        .toList()),
                recorder.listRequests());
    }

    /** Takes one time from each of {@link #TIME_COUNT} equal parts of the interval. */
    void recordRestores(long startMicros, long endMicros, RandomGenerator random)
            throws IOException, InterruptedException {
        archive.waitUntilRestorable(timeline.toInstant(endMicros));
        Keyspace keyspace = recorder.getKeyspace();
        long partMicros = (endMicros - startMicros) / TIME_COUNT;
        for (int index = 0; index < TIME_COUNT; index++) {
            long micros = startMicros + index * partMicros + random.nextLong(partMicros);
            String copyName = keyspace.getName() + "_" + index;
            for (String table : keyspace.getTableNames()) {
                archive.restoreTable(
                        keyspace.getName() + "." + table, copyName + "." + table, timeline.toInstant(micros));
            }
            recorder.readCopy(copyName, micros - MAX_CLOCK_ERROR_MICROS, micros + MAX_CLOCK_ERROR_MICROS);
        }
    }
}

package io.rondo.cli.backup;

import static java.util.Objects.requireNonNull;

import io.rondo.archive.catalog.Catalog;
import io.rondo.archive.catalog.CatalogLoader;
import io.rondo.archive.catalog.RangePlan;
import io.rondo.archive.format.Archive;
import io.rondo.archive.format.UnreadableObjectException;
import io.rondo.cql.horizon.Horizon;
import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.restore.ArchivedMetadata;
import io.rondo.server.restore.JobResult;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** One point of an archive. Its plans follow the merges of a live archive, and avoid the objects that have proved unreadable. Thread-safe. */
final class ArchivePoint {
    /** Fewer, larger jobs read the indexes of the segments less often, but repeat more after a failure. */
    private static final int JOBS_PER_THREAD = 4;

    private static final long TARGET_JOB_BYTES = 256 << 20;

    /** Runs one job to its end. */
    @FunctionalInterface
    interface JobRunner {
        JobResult runJob(int jobIndex, List<RangePlan> plans) throws IOException, InterruptedException;
    }

    /** The sum of the results of jobs. */
    record Total(long byteCount, Horizon horizon) {}

    @FunctionalInterface
    private interface CatalogReader<T> {
        T readFrom(Catalog catalog) throws IOException, InterruptedException;
    }

    final Archive archive;
    final long micros;

    private final CatalogLoader loader;
    private volatile Catalog catalog;

    ArchivePoint(Archive archive, CatalogLoader loader, Catalog catalog, long micros) {
        this.archive = archive;
        this.loader = loader;
        this.catalog = catalog;
        this.micros = micros;
    }

    Instant getTime() {
        return catalog.getCalendar().toInstant(micros);
    }

    BackupMetadata readMetadata() throws IOException, InterruptedException {
        return readWithOtherObjects(current -> ArchivedMetadata.readMetadata(archive, current, micros));
    }

    /** Divides {@code ranges} into jobs, and runs them. */
    Total runJobs(String phaseName, BitSet ranges, RangeRunner runner, JobRunner jobRunner)
            throws IOException, InterruptedException {
        List<List<Integer>> groups =
                groupRanges(ranges, Math.ceilDiv(ranges.cardinality(), JOBS_PER_THREAD * runner.parallelism()));
        AtomicReference<Total> total = new AtomicReference<>(new Total(0, Horizon.EMPTY));
        runner.runTasks(phaseName, groups.stream().mapToInt(List::size).toArray(), jobIndex -> {
            JobResult result = readWithOtherObjects(current -> {
                List<RangePlan> plans = new ArrayList<>();
                for (int range : groups.get(jobIndex)) {
                    plans.add(current.createPlan(range, micros));
                }
                JobResult answer = jobRunner.runJob(jobIndex, plans);
                if (!answer.unreadableKey().isEmpty()) {
                    throw new UnreadableObjectException(answer.unreadableKey(), answer.message());
                }
                return answer;
            });
            total.updateAndGet(sum -> new Total(
                    sum.byteCount() + result.byteCount(), sum.horizon().merge(result.horizon())));
        });
        return requireNonNull(total.get());
    }

    private List<List<Integer>> groupRanges(BitSet ranges, int maxRangeCount) throws IOException {
        List<List<Integer>> groups = new ArrayList<>();
        long byteCount = 0;
        for (int range : ranges.stream().toArray()) {
            if (groups.isEmpty() || groups.getLast().size() == maxRangeCount || byteCount >= TARGET_JOB_BYTES) {
                groups.add(new ArrayList<>());
                byteCount = 0;
            }
            groups.getLast().add(range);
            byteCount += catalog.createPlan(range, micros).countBaseBytes();
        }
        return groups;
    }

    /** Ends, because each failure excludes one more object, until the catalog refuses the point. */
    private <T> T readWithOtherObjects(CatalogReader<T> reader) throws IOException, InterruptedException {
        while (true) {
            try {
                return reader.readFrom(catalog);
            } catch (UnreadableObjectException e) {
                excludeObject(e);
            }
        }
    }

    private synchronized void excludeObject(UnreadableObjectException failure) throws IOException {
        if (loader.excludeObject(failure)) {
            catalog = loader.loadCatalog();
        }
    }
}

package io.rondo.server.restore;

import io.rondo.archive.catalog.RangePlan;
import io.rondo.archive.format.Archive;
import io.rondo.archive.format.UnreadableObjectException;
import io.rondo.archive.restore.PlanReader;
import io.rondo.archive.restore.RowMerger;
import io.rondo.cql.horizon.Horizon;
import io.rondo.protocol.row.Write;
import io.rondo.server.backup.RowSink;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Computes the rows of some ranges at one point. Each key is written with its final value alone, because a write that has timed
 * out may still be applied after later ones. So jobs can be repeated, and run in any order.
 */
public final class RestoreJob {
    private static final long MAX_OVERLAY_BYTES = 256 << 20;
    private static final int HEAP_DIVISOR = 8;

    private final JobRequest request;
    private final Predicate<byte[]> keyFilter;
    private final RowSink sink;
    private Horizon horizon = Horizon.EMPTY;
    private long byteCount;

    public RestoreJob(JobRequest request, RowSink sink) {
        this.request = request;
        this.keyFilter = request.selection().createKeyFilter();
        this.sink = sink;
    }

    public JobResult runJob() throws IOException, InterruptedException {
        long maxBytes = Math.min(
                MAX_OVERLAY_BYTES,
                Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / Math.max(1, request.parallelism()));
        Map<Integer, Long> byteCountsByRange = new HashMap<>();
        try (Archive archive = Archive.openExisting(request.location(), request.keyFile())) {
            PlanReader reader = new PlanReader(archive, request.plans(), request.pointMicros());
            for (RangePlan plan : request.plans()) {
                RowMerger.mergeRows(
                        visitor -> reader.readBase(plan, visitor),
                        visitor -> reader.readLog(plan, visitor),
                        maxBytes,
                        this::addRow);
                byteCountsByRange.put(plan.range(), byteCount);
                byteCount = 0;
            }
        } catch (UnreadableObjectException e) {
            return new JobResult(true, Map.of(), Horizon.EMPTY, e.getKey(), String.valueOf(e.getMessage()));
        }
        sink.flushRows();
        return new JobResult(true, byteCountsByRange, horizon, "", "");
    }

    private void addRow(Write.Put row) throws IOException, InterruptedException {
        if (Horizon.isKey(row.key())) {
            horizon = horizon.merge(Horizon.decode(row.value()));
        } else if (keyFilter.test(row.key())) {
            byteCount += row.key().length + row.value().length;
            if (request.mode() != JobRequest.Mode.VERIFY) {
                sink.addRow(request.selection().moveToNewTable(request.shift().applyTo(row)));
            }
        }
    }
}

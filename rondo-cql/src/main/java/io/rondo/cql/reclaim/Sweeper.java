package io.rondo.cql.reclaim;

import io.rondo.cql.command.RequestId;
import io.rondo.cql.row.Slice;
import io.rondo.cql.schema.Schema;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.host.StorageUsage;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Walks through a node's share of the ring, and deletes the garbage that it finds. No answer depends on it. It keeps no
 * durable state, and two sweepers on one range only waste reads. {@link SweepPacer} sets its speed.
 */
public final class Sweeper {
    /** The intended time between calls of {@link #runStep}. Without credit, those read at most about 2.5 MiB a second. */
    public static final long STEP_INTERVAL_MILLIS = 100;

    private static final int PAGE_ROWS = 2048;
    private static final int PAGE_BYTES = 256 << 10;

    /** Under overload, a large range would otherwise never be read to its end. */
    private static final int MAX_READ_RETRIES = 16;

    private static final long MAX_COMMAND_LATENCY_MICROS = 250_000;

    private final Database database;
    private final Ranges ranges;
    private final Clock clock;
    private final IntPredicate isOwnRange;
    private final Supplier<Schema> schemas;

    private final SweepPacer pacer;
    private final List<Worker> workers = new ArrayList<>();

    /** The range that was started last. Guarded by {@code this}. */
    private int lastRange;

    /**
     * Creates an idle sweeper.
     *
     * @param isOwnRange whether this node sweeps a range; true at one or more replicas of each
     * @param schemas supplies a schema that no statement can precede any more, as {@link CoveredSchema} does
     */
    public Sweeper(
            Database database,
            Ranges ranges,
            int replicationFactor,
            Clock clock,
            IntPredicate isOwnRange,
            Supplier<Schema> schemas) {
        this.database = database;
        this.ranges = ranges;
        this.clock = clock;
        this.isOwnRange = isOwnRange;
        this.schemas = schemas;
        pacer = new SweepPacer(ranges.dataRangeCount(), replicationFactor, clock.getMonotonicMicros());
        // A node that restarts often must not sweep the same first ranges every time.
        lastRange = Math.floorMod(clock.getClusterMicros() / 1000, ranges.dataRangeCount());
    }

    /** Starts the reads that are due. Never blocks. Call from one thread. */
    public void runStep(StorageUsage usage) {
        int workerCount = pacer.startStep(usage, clock.getMonotonicMicros());
        while (workers.size() < workerCount) {
            workers.add(new Worker(workers.size()));
        }
        for (Worker worker : workers) {
            // Every worker finishes its range, which the others skip.
            if (!worker.isBusy && (worker.index < workerCount || (workerCount > 0 && worker.position != null))) {
                worker.readNextPage();
            }
        }
    }

    private synchronized OptionalInt takeNextRange() {
        for (int count = 0; count < ranges.dataRangeCount(); count++) {
            pacer.countRange();
            lastRange = (lastRange + 1) % ranges.dataRangeCount();
            if (isOwnRange.test(lastRange)) {
                return OptionalInt.of(lastRange);
            }
        }
        return OptionalInt.empty();
    }

    /** Skips the outcomes after one that is still retained, because they are younger. */
    private static byte[] getResumeKey(Row lastRow, Garbage garbage) {
        return RequestId.isOutcomeKey(lastRow.key()) && !garbage.contains(lastRow)
                ? Slice.getPrefixEnd(Arrays.copyOf(lastRow.key(), Keys.TOKEN_LENGTH + 1))
                : Keys.getSuccessor(lastRow.key());
    }

    private static <T> Callback<T> createCallback(Consumer<T> successHandler, Runnable failureHandler) {
        return new Callback<>() {
            @Override
            public void onSuccess(T result) {
                successHandler.accept(result);
            }

            @Override
            public void onFailure(Failure failure) {
                failureHandler.run();
            }
        };
    }

    /** Sweeps one range at a time. While it is busy, its fields belong to the callbacks of its requests. */
    private final class Worker {
        final int index;
        volatile boolean isBusy;
        int range;
        byte @Nullable [] position;
        int remainingRetryCount;

        Worker(int index) {
            this.index = index;
        }

        void readNextPage() {
            byte[] start = position == null ? startNextRange() : position;
            isBusy = start != null;
            if (start == null) {
                return;
            }
            Span span = new Span(start, Keys.getTokenEnd(ranges.getLastToken(range)), false, PAGE_ROWS, PAGE_BYTES);
            // The read waits for every statement of an older schema, so none can execute after the deletions.
            Schema schema = schemas.get();
            database.read(
                    List.of(span),
                    createCallback(
                            result -> reclaim(schema, span, result.pages().getFirst(), result.observedMicros()),
                            this::onReadFailure));
        }

        private byte @Nullable [] startNextRange() {
            OptionalInt nextRange = takeNextRange();
            range = nextRange.orElse(range);
            remainingRetryCount = 0;
            return nextRange.isEmpty() ? null : Keys.getTokenStart(ranges.getFirstToken(range));
        }

        /** Without a retry, the rest of the range waits for the next pass. */
        private void onReadFailure() {
            if (remainingRetryCount-- == 0) {
                position = null;
            }
            isBusy = false;
        }

        private void reclaim(Schema schema, Span span, Page page, long nowMicros) {
            Garbage garbage =
                    new Garbage(nowMicros, clock.getGaps(), clock.getCalendarMicros(), schema.getRetiredTableIds());
            position = page.isTruncated() ? getResumeKey(page.rows().getLast(), garbage) : null;
            remainingRetryCount = MAX_READ_RETRIES;
            List<Row> garbageRows =
                    page.rows().stream().filter(garbage::contains).toList();
            long garbageBytes = Row.countBytes(garbageRows);
            int garbageCount = garbageRows.size();
            long readBytes = page.byteCount();
            List<Command> commands = new ArrayList<>(garbage.createCommands(span, page, ranges.getLastToken(range)));
            DroppedCells.createCommands(schema, page.rows()).forEach(commands::add);
            int concurrency = pacer.getConcurrency();
            long deadlineMicros = clock.getMonotonicMicros()
                    + Math.ceilDiv(commands.size(), concurrency) * MAX_COMMAND_LATENCY_MICROS;
            new ConcurrentCommands(database, commands, successRatio -> {
                        if (!commands.isEmpty() && clock.getMonotonicMicros() > deadlineMicros) {
                            pacer.recordCongestion();
                        }
                        pacer.countPage(
                                readBytes, (long) (garbageBytes * successRatio), (long) (garbageCount * successRatio));
                        continueOrPause();
                    })
                    .submitAll(concurrency);
        }

        private void continueOrPause() {
            int workerCount = pacer.countContinuousWorkers();
            if (index < workerCount || (workerCount > 0 && position != null)) {
                readNextPage();
            } else {
                isBusy = false;
            }
        }
    }
}

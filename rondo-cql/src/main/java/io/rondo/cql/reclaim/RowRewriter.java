package io.rondo.cql.reclaim;

import io.rondo.cql.command.ReclaimCommand;
import io.rondo.cql.horizon.Horizon;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Makes the two changes to stored rows that a replica cannot make by itself, because transactions can observe them: it removes the cells
 * of dropped columns, and starts the TTLs that a wrong clock of release 0.4.0 has dated in the future. It reads a node's share of the
 * ring once after a column is dropped, and once after a start if either kind of row may exist. Below feature level 0.7.0, where
 * compactions remove nothing, it repeats its passes and deletes all {@link Garbage}. No answer depends on it.
 */
public final class RowRewriter {
    private static final int PAGE_ROWS = 2048;
    private static final int PAGE_BYTES = 256 << 10;
    private static final int MAX_ROWS_PER_COMMAND = 64;

    /** What a pass looks for. */
    private record Targets(Map<Integer, Integer> droppedCountsByTable, boolean includesPostdatedCells) {
        static Targets of(Schema schema) {
            return new Targets(
                    schema.getTables()
                            .filter(table -> table.columns().size() < table.nextColumnId())
                            .collect(Collectors.toMap(
                                    Table::id,
                                    table -> table.nextColumnId()
                                            - table.columns().size())),
                    !schema.keyspaces().isEmpty() && !schema.inheritedHorizon().equals(InheritedHorizon.NONE));
        }

        boolean containsAll(Targets other) {
            return droppedCountsByTable.entrySet().containsAll(other.droppedCountsByTable.entrySet())
                    && (includesPostdatedCells || !other.includesPostdatedCells);
        }
    }

    private final Database database;
    private final Ranges ranges;
    private final Clock clock;
    private final BooleanSupplier compactsGarbage;
    private final IntPredicate isOwnRange;
    private final Supplier<Schema> schemas;
    private volatile boolean isBusy;

    // While isBusy is set, these belong to the callbacks of the requests.
    private final Deque<Span> remainingSpans = new ArrayDeque<>();
    private Targets targets = Targets.of(Schema.EMPTY);
    private Schema schema = Schema.EMPTY;

    /**
     * Creates an idle instance.
     *
     * @param compactsGarbage whether the cluster has feature level 0.7.0
     * @param isOwnRange whether this node rewrites a range; true at one or more replicas of each
     * @param schemas supplies a schema that no statement can precede any more, as {@link CoveredSchema} does
     */
    public RowRewriter(
            Database database,
            Ranges ranges,
            Clock clock,
            BooleanSupplier compactsGarbage,
            IntPredicate isOwnRange,
            Supplier<Schema> schemas) {
        this.clock = clock;
        this.compactsGarbage = compactsGarbage;
        this.database = database;
        this.ranges = ranges;
        this.isOwnRange = isOwnRange;
        this.schemas = schemas;
    }

    /** Reads a page if one is due, and continues for as long as the pages have rows to rewrite. Never blocks. Call from one thread. */
    public void runStep() {
        Schema newSchema = schemas.get();
        if (isBusy || newSchema.isRestoring()) {
            return;
        }
        if ((remainingSpans.isEmpty() && !compactsGarbage.getAsBoolean())
                || (!newSchema.equals(schema) && !targets.containsAll(Targets.of(newSchema)))) {
            targets = Targets.of(newSchema);
            remainingSpans.clear();
            IntStream.range(0, ranges.dataRangeCount())
                    .filter(isOwnRange)
                    .mapToObj(range ->
                            new Span(ranges.getStartKey(range), ranges.getEndKey(range), false, PAGE_ROWS, PAGE_BYTES))
                    .forEach(remainingSpans::add);
        }
        schema = newSchema;
        readNextPage();
    }

    /** The read waits for every statement of an older schema, so none can write a dropped column afterwards. */
    private void readNextPage() {
        Span span = remainingSpans.poll();
        isBusy = span != null;
        if (span != null) {
            database.read(List.of(span), new Callback<>() {
                @Override
                public void onSuccess(ReadResult result) {
                    rewriteRows(span, result);
                }

                @Override
                public void onFailure(Failure failure) {
                    postponeSpan(span);
                }
            });
        }
    }

    private void rewriteRows(Span span, ReadResult result) {
        Page page = result.pages().getFirst();
        List<Command> commands =
                new ArrayList<>(DroppedCells.createCommands(schema, page.rows()).toList());
        if (compactsGarbage.getAsBoolean()) {
            page.rows().stream()
                    .filter(row -> Partition.getTableId(row.key()) != Partition.NO_TABLE
                            && StoredRow.isPostdated(row.value(), result.observedMicros(), true))
                    .map(row -> Span.ofKey(row.key()))
                    .gather(Gatherers.windowFixed(MAX_ROWS_PER_COMMAND))
                    .forEach(spans -> commands.add(ReclaimCommand.ofRows(spans)));
        } else {
            Garbage garbage = new Garbage(
                    result.observedMicros(), clock.getGaps(), clock.getCalendarMicros(), schema.getRetiredTableIds());
            commands.addAll(garbage.createCommands(span, page, Horizon.getToken(ranges, span.getFirstToken())));
        }
        ExpiredRows.submitInTurn(database, commands.iterator(), hasSucceeded -> {
            if (!hasSucceeded) {
                postponeSpan(span);
                return;
            }
            Optional.ofNullable(span.findRemainder(page)).ifPresent(remainingSpans::addFirst);
            if (commands.isEmpty()) {
                isBusy = false;
            } else {
                readNextPage();
            }
        });
    }

    private void postponeSpan(Span span) {
        remainingSpans.addLast(span);
        isBusy = false;
    }
}

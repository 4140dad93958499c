package io.rondo.cql.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.KeySpace;
import io.rondo.cql.index.IndexPropertyTest;
import io.rondo.cql.interpreter.Expression.Property;
import io.rondo.cql.interpreter.Expression.Read;
import io.rondo.cql.interpreter.Interpreter.Outcome;
import io.rondo.cql.interpreter.Interpreter.Verdict;
import io.rondo.cql.interpreter.Request.Table;
import io.rondo.cql.interpreter.State.RowId;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.plan.Result;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import io.rondo.protocol.execution.EngineEvaluator;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends the requests of one seed to the production code and to the {@link Interpreter}, and compares all that a client can see. */
final class Comparison {
    private static final List<Read> SCALAR_READS = Column.SCALARS.stream()
            .flatMap(column ->
                    Stream.of(Property.values()).map(property -> new Read(Expression.OWN_ROW, column, property, null)))
            .toList();
    private static final String UPGRADE_ERROR = "finish the rolling upgrade first";
    private static final List<String> EVALUATION_ERRORS =
            List.of("overflows", "null value", "is null", "out of bound", "A TTL must be", "violates the unique index");

    private final long seed;
    private final boolean isUpgradeComplete;
    private final Random random;
    private final RequestGenerator generator;
    private final TestSession session = new TestSession();
    private final EngineEvaluator evaluator = new EngineEvaluator();
    private final Map<String, Plan> queriesByText = new HashMap<>();

    /** The rows that a consumer derives from the change feed. */
    private final NavigableMap<byte[], byte[]> publishedRows = new TreeMap<>(Keys.ORDER);

    private State state = new State();

    Comparison(long seed, FeatureLevel level) {
        this.seed = seed;
        isUpgradeComplete = level.equals(FeatureLevel.LATEST);
        random = new Random(new Random(seed).nextLong());
        generator = new RequestGenerator(random, isUpgradeComplete);
        generator.getTables().forEach(table -> table.listDefinitions().forEach(session::define));
        session.setFeatureLevel(level);
        session.getDatabase().setEvaluator(evaluator);
    }

    Verdict compareNextRequest() {
        session.getDatabase().advanceMicros(1 + random.nextInt(1_500_000));
        Request request = generator.generateRequest();
        try {
            return compareRequest(request);
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "Seed %d, %s:%n%s%n%s".formatted(seed, generator.getTables(), request, e.getMessage()), e);
        }
    }

    private Verdict compareRequest(Request request) {
        Outcome expected = new Interpreter(state, getNowMicros()).runRequest(request);
        Verdict verdict;
        try {
            byte[] requestId = Values.ofUuid(session.createRequestId());
            Plan plan = session.prepare(request.toString());
            if (random.nextInt(8) == 0) {
                // The comparison then sees the result of a resend, and the effects of both attempts.
                session.execute(plan, Integer.MAX_VALUE, null, requestId);
            }
            verdict = compareResult(
                    request, expected, decodeRows(session.execute(plan, Integer.MAX_VALUE, null, requestId)));
        } catch (CqlException e) {
            verdict = Verdict.ERROR;
            if (!isUpgradeComplete && e.getMessage().contains(UPGRADE_ERROR)) {
                expected = new Outcome(Set.of(verdict), null, state.copyLiveCells(getNowMicros()), 0);
            } else {
                assertThat(e.getMessage()).containsAnyOf(EVALUATION_ERRORS.toArray(String[]::new));
                assertThat(expected.verdicts()).as(e.getMessage()).contains(verdict);
            }
        }
        state = expected.state();
        compareChanges(expected.eventCount());
        generator.getTables().forEach(this::compareRows);
        compareIndexes();
        return verdict;
    }

    private static Verdict compareResult(Request request, Outcome expected, List<byte[][]> rows) {
        Verdict verdict =
                !request.isConditional() || rows.getFirst()[0][0] != 0 ? Verdict.APPLIED : Verdict.NOT_APPLIED;
        assertThat(expected.verdicts()).contains(verdict);
        if (!request.outputs().isEmpty()) {
            int offset = request.isConditional() ? 1 : 0;
            assertThat(rows.stream().map(row -> decodeValues(request.outputs(), row, offset)))
                    .as("the outputs")
                    .isEqualTo(Stream.ofNullable(expected.outputs()).toList());
        }
        return verdict;
    }

    private void compareRows(Table table) {
        for (int partition = 0; partition < RequestGenerator.PARTITION_COUNT; partition++) {
            List<RowId> ids = state.listRows(table, partition);
            RowId staticRow = new RowId(table, partition, State.STATIC_POSITION);
            List<RowId> expectedIds = ids.isEmpty() && state.exists(staticRow)
                    ? List.of(staticRow)
                    : table.isDescending() ? ids.reversed() : ids;
            List<byte[][]> rows = runQuery(
                    "SELECT position, balances, items, %s FROM %s WHERE partition = ?"
                            .formatted(Request.joinParts(SCALAR_READS, ", "), table.name()),
                    partition);
            assertThat(rows.stream().map(Comparison::decodeRow))
                    .as("partition %d of %s", partition, table.name())
                    .isEqualTo(expectedIds.stream().map(this::listValues).toList());
        }
    }

    private List<Object> listValues(RowId id) {
        List<Object> values = new ArrayList<>();
        values.add(id.position() == State.STATIC_POSITION ? null : id.position());
        values.add(state.getCells(id, Column.BALANCES).stream()
                .flatMap(cell -> Stream.of(cell.key(), cell.value()))
                .toList());
        values.add(
                state.getCells(id, Column.ITEMS).stream().map(State.Cell::value).toList());
        SCALAR_READS.stream()
                .map(new ExpressionEvaluator(Map.of(Expression.OWN_ROW, id), _ -> state, getNowMicros())::evaluate)
                .forEach(values::add);
        return values;
    }

    private static List<Object> decodeRow(byte[][] row) {
        List<Object> values =
                new ArrayList<>(Arrays.asList(Type.INT.decode(row[0]), decodeElements(row[1]), decodeElements(row[2])));
        values.addAll(decodeValues(SCALAR_READS, row, 3));
        return values;
    }

    private void compareIndexes() {
        long entryCount = 0;
        for (Table table : generator.getTables()) {
            entryCount += table.hasIndex()
                    ? state.groupByIndexedValue(table).values().stream()
                            .mapToInt(List::size)
                            .sum()
                    : 0;
        }
        // A query deletes stale entries, so they are counted first. Release 0.7.0 leaves them after a deletion by a
        // computed key.
        if (isUpgradeComplete) {
            assertThat(IndexPropertyTest.countEntriesOfLiveValues(session))
                    .as("the index entries")
                    .isEqualTo(entryCount);
        }
        generator.getTables().stream()
                .filter(Table::hasIndex)
                .forEach(table -> state.groupByIndexedValue(table)
                        .forEach((value, ids) -> assertThat(runQuery(
                                                "SELECT partition, position FROM " + table.name()
                                                        + " WHERE indexed = ?",
                                                value.intValue())
                                        .stream()
                                        .map(row -> new RowId(
                                                table,
                                                Type.INT.decode(row[0]).intValue(),
                                                Type.INT.decode(row[1]).longValue())))
                                .as("the rows with the indexed value %s", value)
                                .containsExactlyInAnyOrderElementsOf(ids)));
    }

    private void compareChanges(int expectedCount) {
        List<Change> changes = evaluator.takeChanges();
        assertThat(changes).as("the events").hasSize(expectedCount);
        for (Change change : changes) {
            assertThat(change.requestChangeCount()).isEqualTo(expectedCount);
            // Release 0.7.0 shows a row that an earlier event of the request has deleted.
            if (isUpgradeComplete && !(change.write() instanceof Write.DeleteInterval)) {
                assertThat(removeExpiredCells(change.previousValue()))
                        .as("the previous row of an event")
                        .isEqualTo(removeExpiredCells(
                                publishedRows.get(change.write().key())));
            }
            change.write().applyTo(publishedRows);
        }
        Set<Integer> feedTableIds = session.getSchema()
                .getTables()
                .filter(table -> table.hasChangeFeed())
                .map(table -> table.id())
                .collect(Collectors.toSet());
        assertThat(session.getDatabase().getRows().stream()
                        .filter(row -> row.key()[Keys.TOKEN_LENGTH] == KeySpace.TABLE_ROW
                                && feedTableIds.contains(Partition.getTableId(row.key())))
                        .map(row -> List.of(ByteBuffer.wrap(row.key()), ByteBuffer.wrap(row.value()))))
                .as("the rows of the tables with a feed")
                .isEqualTo(publishedRows.entrySet().stream()
                        .map(entry -> List.of(ByteBuffer.wrap(entry.getKey()), ByteBuffer.wrap(entry.getValue())))
                        .toList());
    }

    private byte[] removeExpiredCells(byte[] row) {
        return row == null ? null : StoredRow.removeExpiredCells(row, getNowMicros(), ClockGaps.NONE);
    }

    private List<byte[][]> runQuery(String cql, int value) {
        return decodeRows(session.execute(
                queriesByText.computeIfAbsent(cql, session::prepare),
                Integer.MAX_VALUE,
                null,
                null,
                Values.ofInt(value)));
    }

    private long getNowMicros() {
        return session.getDatabase().getClusterMicros();
    }

    private static List<byte[][]> decodeRows(Result result) {
        return result instanceof Result.Rows rows
                ? rows.rows().decode(rows.columns().size())
                : List.of();
    }

    private static List<Number> decodeValues(List<? extends Expression> selectors, byte[][] row, int offset) {
        return IntStream.range(0, selectors.size())
                .mapToObj(index -> selectors.get(index).type().decode(row[offset + index]))
                .toList();
    }

    /** The integers of a list, or the keys and values of a map. */
    private static List<Number> decodeElements(byte[] collection) {
        List<Number> elements = new ArrayList<>();
        ByteBuffer buffer = collection == null
                ? ByteBuffer.allocate(0)
                : ByteBuffer.wrap(collection).position(Integer.BYTES);
        while (buffer.hasRemaining()) {
            byte[] element = new byte[buffer.getInt()];
            buffer.get(element);
            elements.add(Type.BIGINT.decode(element));
        }
        return elements;
    }
}

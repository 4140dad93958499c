package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.RowView;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.schema.Table;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Write;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Some constraints of one table, in a form that a command can carry, because replicas have no schema. They are tested on the rows that
 * a request leaves, and on stored rows when a constraint is added.
 */
public final class RowConstraints {
    private static final int MAX_CACHED_BYTES = 16 << 20;

    /** By encoding, so that neither an unprepared statement nor a replica compiles the rules for each request. */
    private static final Cache<RowConstraints, Compiled> CACHE = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_BYTES)
            .<RowConstraints, Compiled>weigher(
                    (key, compiled) -> 4 * key.getEncodedLength() + compiled.countRuleBytes())
            .build();

    private record Compiled(TableLayout layout, List<CompiledRule> rules) {
        int countRuleBytes() {
            return rules.stream().mapToInt(CompiledRule::estimateHeapBytes).sum();
        }
    }

    private final byte[] encoded;

    /** Each statement of a batch adds its constraints to a set. */
    private final int hash;

    /** This and {@link #compilationSteps} are not encoded, because only a coordinator uses them. */
    private final int tableId;

    private final long compilationSteps;

    private RowConstraints(byte[] encoded, int tableId, long compilationSteps) {
        this.tableId = tableId;
        this.compilationSteps = compilationSteps;
        this.encoded = encoded;
        hash = Arrays.hashCode(encoded);
    }

    /** Null if {@code constraints}, which are some of those of {@code table}, are empty. */
    public static @Nullable RowConstraints create(Table table, List<Constraint> constraints) {
        if (constraints.isEmpty()) {
            return null;
        }
        Set<Integer> columnIds = constraints.stream().map(Constraint::columnId).collect(Collectors.toSet());
        boolean testsKey =
                table.columns().stream().anyMatch(column -> column.isPrimaryKey() && columnIds.contains(column.id()));
        List<Column> columns = table.columns().stream()
                .filter(column -> columnIds.contains(column.id()) || (testsKey && column.isPrimaryKey()))
                .toList();
        Table excerpt =
                new Table(table.keyspace(), table.name(), table.id(), columns, 0, 0, "").withConstraints(constraints);
        return new RowConstraints(
                SchemaCodec.encodeTable(excerpt), table.id(), CompiledRule.estimateCompilationSteps(constraints));
    }

    /**
     * Refuses a request whose patterns would block a replica that has cached none of them. A single table has had its own limit since release
     * 0.8.0, and an older one stays writable.
     */
    public static void checkCompilationSteps(List<RowConstraints> requestConstraints) {
        long stepCount = 0;
        boolean isSingleTable = true;
        for (int index = 0; index < requestConstraints.size(); index++) {
            stepCount += requestConstraints.get(index).compilationSteps;
            isSingleTable &= requestConstraints.get(index).tableId == requestConstraints.getFirst().tableId;
        }
        if (!isSingleTable) {
            Limits.check("number of steps to compile the regular expressions of the request", stepCount, (int)
                    StepCounter.MAX_STEPS);
        }
    }

    public int getEncodedLength() {
        return encoded.length;
    }

    /** Returns the function that names the first constraint that a stored row violates, or else returns null. */
    public Function<RowView, @Nullable String> createValidator() {
        Compiled compiled = compile();
        return row -> findViolation(compiled, row, CompiledRule.createUnlimitedCounter());
    }

    /** Throws if a row of this table among {@code writes} violates a constraint. */
    void checkWrites(List<Write> writes, RowView view, long timestampMicros, ClockGaps gaps, StepCounter steps) {
        Compiled compiled = compile();
        steps.addSteps(writes.size());
        for (int index = 0; index < writes.size(); index++) {
            if (writes.get(index) instanceof Write.Put put
                    && Partition.getTableId(put.key())
                            == compiled.layout().table().id()) {
                view.reset(compiled.layout()).load(put.key(), put.value(), timestampMicros, gaps);
                try {
                    steps.addSteps(2L * view.countCells());
                    String violation = findViolation(compiled, view, steps);
                    if (violation != null) {
                        throw invalid("The write violates " + violation + "; nothing was applied");
                    }
                } finally {
                    view.reset(compiled.layout());
                }
            }
        }
    }

    void write(ByteWriter writer) {
        writer.writeBytes(encoded);
    }

    static RowConstraints read(ByteReader reader) {
        return new RowConstraints(reader.readBytes(), 0, 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowConstraints constraints && Arrays.equals(encoded, constraints.encoded);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    private static @Nullable String findViolation(Compiled compiled, RowView row, StepCounter steps) {
        for (int index = 0; index < compiled.rules().size(); index++) {
            CompiledRule rule = compiled.rules().get(index);
            String remark = rule.findViolation(row, steps);
            if (remark != null) {
                return "the constraint CHECK %s of column %s in table %s%s"
                        .formatted(
                                rule.formatCql(),
                                rule.getColumn().name(),
                                compiled.layout().table(),
                                remark);
            }
        }
        return null;
    }

    private Compiled compile() {
        return CACHE.get(this, _ -> {
            Table table = SchemaCodec.decodeTable(encoded);
            return new Compiled(TableLayout.of(table), CompiledRule.compileRules(table));
        });
    }
}

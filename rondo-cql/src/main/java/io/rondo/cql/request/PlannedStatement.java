package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.RowsMetadata;
import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.activity.StatementLabel;
import io.rondo.cql.activity.TableName;
import io.rondo.cql.auth.Grant;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.planner.Planner;
import io.rondo.cql.priority.CostPredictor;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.status.StatusPlan;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.ParsedStatement;
import io.rondo.cql.syntax.Statement;
import io.rondo.cql.system.SystemSchema;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.UserType;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement, resolved against one version of the schema. Immutable. */
final class PlannedStatement implements PlannedRequest {
    private static final long HEAP_BYTES_PER_STATEMENT = 1024;
    private static final long HEAP_BYTES_PER_CHARACTER = 6;

    private final StatementSource source;
    private final long schemaVersion;
    private final @Nullable Plan plan;
    private final @Nullable Table generatedTable;
    private final Set<Table> tables;
    private final List<Table> migratingTables;
    private final StatementLabel label;
    private final List<Grant> requiredGrants;
    private final List<ColumnSpec> resultColumns;
    private final boolean mayBeRedefined;
    private final boolean hasKnownResultColumns;
    private final long derivedBytes;
    private final long sharedBytes;
    private final ResultMetadata.Cache metadataCache = new ResultMetadata.Cache();
    private final CostPredictor costPredictor = new CostPredictor();

    PlannedStatement(ParsedStatement parsed, @Nullable String sessionKeyspace, StoredValue.Snapshot<Schema> schema) {
        schemaVersion = schema.version();
        SchemaScope scope = SystemSchema.createScope(schema.value(), sessionKeyspace);
        if (parsed.statement() instanceof DataStatement statement) {
            plan = Planner.plan(statement, parsed.markerCount(), scope);
            source = new StatementSource(parsed, scope.usesSessionKeyspace() ? sessionKeyspace : null);
            resultColumns = plan.getResultColumns();
        } else if (parsed.markerCount() > 0) {
            throw CqlException.invalid("Only statements that read or write rows can have bind markers");
        } else {
            plan = null;
            source = new StatementSource(parsed, sessionKeyspace);
            resultColumns = List.of();
        }
        Responses.checkMetadataSize(resultColumns);
        scope.addDerivedColumns(resultColumns.size());
        derivedBytes = scope.getDerivedBytes();
        sharedBytes = scope.getSharedBytes();
        requiredGrants = Grant.getRequired(parsed.statement(), scope);
        tables = scope.getUsedTables();
        migratingTables = plan instanceof StatusPlan ? List.of() : selectMigratingTables(tables);
        label = new StatementLabel.Single(parsed.redactedText(), TableName.listNames(tables), !isWrite());
        if (isWrite() && tables.stream().anyMatch(table -> SystemSchema.isSystemKeyspace(table.keyspace()))) {
            throw CqlException.unauthorized("System tables can only be read, with a plain SELECT");
        }
        if (schema.value().isRestoring() && tables.stream().anyMatch(schema.value()::hasTable)) {
            throw CqlException.invalid("The tables are incomplete, because a restore is running or was interrupted");
        }
        if (!(plan instanceof StatusPlan)) {
            tables.forEach(schema.value()::checkNotRestoring);
        }
        generatedTable =
                tables.stream().filter(SystemSchema::isGenerated).findAny().orElse(null);
        mayBeRedefined = scope.mayHaveChangedSelectorType()
                || tables.stream().anyMatch(schema.value().history()::mayBeRedefined);
        hasKnownResultColumns = !mayBeRedefined && hasFixedResultColumns();
    }

    @Override
    public StatementLabel getLabel() {
        return label;
    }

    StatementSource getSource() {
        return source;
    }

    PlannedStatement replan(StoredValue.Snapshot<Schema> schema) {
        return new PlannedStatement(source.parsed(), source.keyspace(), schema);
    }

    Statement getStatement() {
        return source.parsed().statement();
    }

    /** The keyspace of the session that planned the statement, or null if the meaning does not depend on it. */
    @Nullable
    String getKeyspace() {
        return source.keyspace();
    }

    /** The heap that the plan takes beyond {@link ParsedStatement#estimateHeapBytes}. */
    long getDerivedBytes() {
        return derivedBytes;
    }

    /** The heap that a cache entry takes for this statement and its text. */
    int estimateCachedBytes(int textLength) {
        return Math.toIntExact(HEAP_BYTES_PER_STATEMENT
                + HEAP_BYTES_PER_CHARACTER * textLength
                + source.parsed().estimateHeapBytes()
                + derivedBytes
                + sharedBytes);
    }

    @Override
    public long getSchemaVersion() {
        return schemaVersion;
    }

    @Override
    public @Nullable Plan getPlan() {
        return plan;
    }

    /** The system table that the node must generate for this SELECT. */
    @Nullable
    Table getGeneratedTable() {
        return generatedTable;
    }

    @Override
    public List<Grant> getRequiredGrants(boolean hasRequestId) {
        return Grant.extendForRequestId(requiredGrants, getStatement(), hasRequestId);
    }

    @Override
    public List<Table> getMigratingTables() {
        return migratingTables;
    }

    Set<Table> getTables() {
        return tables;
    }

    boolean hasMarkers() {
        return source.parsed().markerCount() > 0;
    }

    /** Whether an earlier preparation of the statement may have had other result columns. */
    boolean mayHaveChangedResultColumns() {
        return mayBeRedefined && !resultColumns.isEmpty();
    }

    @Override
    public boolean isWrite() {
        return !(source.parsed().statement() instanceof DataStatement.Select);
    }

    List<ColumnSpec> getResultColumns() {
        return resultColumns;
    }

    List<ColumnSpec> getVariables() {
        return plan == null ? List.of() : plan.getVariables();
    }

    Prepared toPrepared(byte[] id) {
        int[] keyIndexes = plan == null
                ? null
                : plan.getPartitionKeyIndexes().stream()
                        .mapToInt(Integer::intValue)
                        .toArray();
        RowsMetadata resultMetadata = resultColumns.isEmpty()
                ? new RowsMetadata(0, null, null, null)
                : Responses.toMetadata(resultColumns, null);
        return new Prepared(id, null, Responses.toMetadata(getVariables(), keyIndexes), resultMetadata);
    }

    /** Whether every client that has prepared the statement knows the columns of all its results. */
    boolean hasKnownResultColumns() {
        return hasKnownResultColumns;
    }

    /**
     * Whether a client that has prepared the statement on a node with a newer schema has the same result columns. It has another
     * ID if the statement has markers and names a column whose type has changed.
     */
    private boolean hasFixedResultColumns() {
        return source.parsed().statement() instanceof DataStatement.Select select
                && !select.selectors().isEmpty()
                && hasMarkers()
                && resultColumns.stream().noneMatch(column -> containsUserType(column.type()));
    }

    /** They are sorted, because the hash of a table differs between processes, and a simulation must not. */
    private static List<Table> selectMigratingTables(Set<Table> tables) {
        for (Table table : tables) {
            if (table.isMigrating()) {
                return tables.stream()
                        .filter(Table::isMigrating)
                        .sorted(Comparator.comparingInt(Table::id))
                        .toList();
            }
        }
        return List.of();
    }

    static boolean containsUserType(DataType type) {
        return type instanceof UserType || type.getSubtypes().stream().anyMatch(PlannedStatement::containsUserType);
    }

    CostPredictor getCostPredictor() {
        return costPredictor;
    }

    @Override
    public ResultMetadata.Cache getMetadataCache() {
        return metadataCache;
    }
}

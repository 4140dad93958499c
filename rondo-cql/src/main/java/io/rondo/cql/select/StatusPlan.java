package io.rondo.cql.select;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.GuardedSubmission;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.command.ResultCallback;
import io.rondo.cql.command.StatusCommand;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.plan.Result;
import io.rondo.cql.row.Partition;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.StatementScope;
import io.rondo.cql.term.Term;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.Literals;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import io.rondo.cql.where.TokenRange;
import io.rondo.cql.where.WhereClause;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The two queries for the status of a request: on {@code system.transactions}, and {@code transaction_status()}. */
public final class StatusPlan implements Plan {
    private static final String FUNCTION_NAME = "transaction_status";

    private record TransactionId(long token, RequestId requestId) {}

    private final List<ColumnSpec> variables;
    private final List<Integer> partitionKeyIndexes;
    private final List<ColumnSpec> columns;
    private final Function<Bindings, TransactionId> binder;

    /** For each result column, whether it holds the transaction ID instead of the status. */
    private final List<Boolean> idColumns;

    private StatusPlan(
            StatementScope scope,
            List<Integer> partitionKeyIndexes,
            List<ColumnSpec> columns,
            List<Boolean> idColumns,
            Function<Bindings, TransactionId> binder) {
        this.variables = scope.getVariables();
        this.partitionKeyIndexes = partitionKeyIndexes;
        this.columns = columns;
        this.idColumns = idColumns;
        this.binder = binder;
    }

    /** Plans {@code select} if it is a status query, and otherwise returns null. */
    public static @Nullable Plan tryPlan(TermCompiler compiler, StatementScope scope, DataStatement.Select select) {
        Table table = compiler.getLayout().table();
        boolean isOnTable = isTransactionsTable(table.keyspace(), table.name());
        if (!isOnTable && !hasStatusCall(select)) {
            return null;
        }
        WhereClause where = WhereClause.compile(compiler, select.where());
        if (!where.namesPartitions()
                || where.hasIn(Column.Kind.PARTITION_KEY)
                || where.hasTokenBounds()
                || select.isJson()
                || select.isDistinct()
                || !select.groupBy().isEmpty()) {
            throw invalid(
                    "A status query must restrict the partition key by =, and takes no JSON, DISTINCT or GROUP BY");
        }
        return isOnTable ? planTableQuery(compiler, scope, select, where) : planCall(compiler, scope, select, where);
    }

    public static boolean isTransactionsTable(String keyspace, String table) {
        return keyspace.equals("system") && table.equals("transactions");
    }

    public static boolean hasStatusCall(DataStatement.Select select) {
        return select.selectors().stream().anyMatch(StatusPlan::isStatusCall);
    }

    @Override
    public List<ColumnSpec> getVariables() {
        return variables;
    }

    @Override
    public List<Integer> getPartitionKeyIndexes() {
        return partitionKeyIndexes;
    }

    @Override
    public List<ColumnSpec> getResultColumns() {
        return columns;
    }

    @Override
    public void execute(Execution execution) {
        TransactionId id = binder.apply(new Bindings(execution, 0));
        ResultCallback callback = new ResultCallback(execution, CqlException::ofReadFailure, result -> {
            byte[] @Nullable [] values = new byte[columns.size()][];
            Arrays.setAll(
                    values,
                    index -> Values.ofText(
                            idColumns.get(index)
                                    ? id.token() + ":" + id.requestId()
                                    : result.status().name()));
            return Result.Rows.ofRow(columns, values);
        });
        GuardedSubmission.submit(
                execution,
                id.requestId(),
                guard -> new StatusCommand(
                        id.token(),
                        guard,
                        execution.getCluster().getFeatureLevel().supportsRelease07(),
                        execution.getSchemaVersion()),
                callback);
    }

    private static boolean isStatusCall(DataStatement.Selector selector) {
        return selector.expression() instanceof Expression.Call call
                && call.function().name().equals(FUNCTION_NAME);
    }

    private static Plan planCall(
            TermCompiler compiler, StatementScope scope, DataStatement.Select select, WhereClause where) {
        DataStatement.Selector selector = select.selectors().getFirst();
        if (select.selectors().size() != 1
                || !(selector.expression() instanceof Expression.Call call)
                || call.arguments().size() != 1) {
            throw invalid(FUNCTION_NAME + " takes one request ID, and must be the only selector");
        }
        Term requestId = compiler.compile(call.arguments().getFirst(), "[request_id]", NativeType.UUID);
        ColumnSpec column = compiler.getLayout()
                .describe(Objects.requireNonNullElse(selector.alias(), FUNCTION_NAME), NativeType.TEXT);
        return new StatusPlan(
                scope,
                where.getPartitionKeyIndexes(),
                List.of(column),
                List.of(false),
                bindings -> new TransactionId(
                        where.bindPartitions(bindings).getFirst().token(),
                        RequestId.parse(requestId.evaluate(bindings))));
    }

    private static Plan planTableQuery(
            TermCompiler compiler, StatementScope scope, DataStatement.Select select, WhereClause where) {
        List<DataStatement.Selector> selectors =
                Selection.getSelectors(select, compiler.getLayout().table());
        if (where.findFilteredColumn() != null
                || !selectors.stream().allMatch(selector -> selector.expression() instanceof Expression.Identifier)) {
            throw invalid("A query on system.transactions selects plain columns, and restricts only id");
        }
        List<Boolean> idColumns = selectors.stream()
                .map(selector -> selector.expression().equals(new Expression.Identifier("id")))
                .toList();
        // The hash of the ID's text is unrelated to its token, so drivers get no routing key.
        return new StatusPlan(
                scope,
                List.of(),
                Selection.compile(compiler, select).columns(),
                idColumns,
                bindings -> parseTransactionId(Values.toText(Partition.getKeyValue(
                        where.bindPartitions(bindings).getFirst().prefix(), 0, 1))));
    }

    private static TransactionId parseTransactionId(String id) {
        String[] parts = id.strip().split(":", 2);
        if (parts.length != 2) {
            throw invalid("A transaction ID has the form '<token>:<request UUID>', got '%.100s'".formatted(id));
        }
        long token = Values.toLong(Literals.parse(NativeType.BIGINT, parts[0]));
        if (!TokenRange.ALL.contains(token)) {
            throw invalid("No partition has the token " + token);
        }
        return new TransactionId(token, RequestId.parse(Literals.parse(NativeType.UUID, parts[1])));
    }
}

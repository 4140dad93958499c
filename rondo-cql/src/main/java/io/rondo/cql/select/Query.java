package io.rondo.cql.select;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Index;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.term.Term;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import io.rondo.cql.where.WhereClause;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A validated SELECT statement.
 *
 * @param index the one that selects the rows, or null
 * @param groupKey the columns whose values end a group when they change; null without aggregates and GROUP BY
 * @param mergeKey the ORDER BY columns if they apply across the partitions of an IN; otherwise empty
 * @param readsStaticRow whether the static row can affect the result
 * @param returnsStaticOnlyRows whether a partition with nothing but static cells yields a row
 */
public record Query(
        TableLayout layout,
        Selection selection,
        WhereClause where,
        @Nullable Index index,
        @Nullable List<Column> groupKey,
        boolean isDistinct,
        boolean isReversed,
        List<Column> mergeKey,
        boolean readsStaticRow,
        boolean returnsStaticOnlyRows,
        @Nullable Term perPartitionLimit,
        @Nullable Term limit) {

    public static Query compile(TermCompiler compiler, DataStatement.Select select, boolean usesIndexes) {
        TableLayout layout = compiler.getLayout();
        Selection selection = Selection.compile(compiler, select);
        WhereClause where = WhereClause.compile(compiler, select.where());
        Index index = usesIndexes ? where.selectIndex(layout.table()) : null;
        Column filtered = usesIndexes ? where.findUnindexedFilter(layout.table()) : where.findFilteredColumn();
        if (filtered != null && !select.allowsFiltering()) {
            throw createFilteringError(filtered, usesIndexes ? layout.table().findIndex(filtered) : null);
        }
        Set<Column.Kind> selectedKinds = EnumSet.noneOf(Column.Kind.class);
        selection.sourceColumns().forEach(column -> selectedKinds.add(column.kind()));
        boolean selectsRows =
                selectedKinds.contains(Column.Kind.CLUSTERING) || selectedKinds.contains(Column.Kind.REGULAR);
        boolean restrictsRows = where.restricts(Column.Kind.CLUSTERING) || where.restricts(Column.Kind.REGULAR);
        if (selectedKinds.contains(Column.Kind.STATIC) && !selectsRows && where.restricts(Column.Kind.CLUSTERING)) {
            throw invalid("Cannot restrict clustering columns when selecting only static columns");
        }
        Term perPartitionLimit = compileLimit(compiler, select.perPartitionLimit(), "[per_partition_limit]");
        if (select.isDistinct()) {
            if (selectsRows || restrictsRows || perPartitionLimit != null) {
                throw invalid(
                        "SELECT DISTINCT can only select and restrict partition key and static columns, and takes no PER PARTITION LIMIT");
            }
            if (!where.namesPartitions() && !selection.sourceColumns().containsAll(layout.partitionKey())) {
                throw invalid("SELECT DISTINCT must select every partition key column");
            }
            perPartitionLimit = Term.ofConstant(NativeType.INT, Values.ofInt(1));
        }
        List<Column> groupKey = getGroupKey(select, layout, where, selection);
        boolean usesStaticCells = selectedKinds.contains(Column.Kind.STATIC) || where.restricts(Column.Kind.STATIC);
        return new Query(
                layout,
                selection,
                where,
                index,
                groupKey,
                select.isDistinct(),
                isReversed(select, layout, where),
                where.hasIn(Column.Kind.PARTITION_KEY)
                        ? select.orderBy().stream()
                                .map(ordering -> layout.table().getColumn(ordering.column()))
                                .toList()
                        : List.of(),
                layout.hasStaticColumns() && (usesStaticCells || !restrictsRows),
                !restrictsRows,
                perPartitionLimit,
                compileLimit(compiler, select.limit(), "[limit]"));
    }

    boolean mergesPartitions() {
        return !mergeKey.isEmpty();
    }

    private static CqlException createFilteringError(Column column, @Nullable Index index) {
        String remark = index == null
                ? ""
                : ". Its index " + index.name() + (index.isReady() ? " answers only =" : " is still being built");
        return invalid("The restriction on " + column.name()
                + " filters rows, which may read far more than it returns; add ALLOW FILTERING to accept that"
                + remark);
    }

    private static @Nullable Term compileLimit(TermCompiler compiler, @Nullable Expression limit, String name) {
        return limit == null ? null : compiler.compile(limit, name, NativeType.INT);
    }

    private static @Nullable List<Column> getGroupKey(
            DataStatement.Select select, TableLayout layout, WhereClause where, Selection selection) {
        if (select.groupBy().isEmpty()) {
            if (!selection.aggregates().isEmpty() && select.perPartitionLimit() != null) {
                throw invalid("PER PARTITION LIMIT is not allowed with aggregate queries");
            }
            return selection.aggregates().isEmpty() ? null : List.of();
        }
        List<Column> primaryKey =
                layout.table().columns().stream().filter(Column::isPrimaryKey).toList();
        int length = matchKeyPrefix(primaryKey, select.groupBy(), layout.table(), where, "GROUP BY");
        if (length < layout.partitionKey().size()
                || (select.isDistinct() && length > layout.partitionKey().size())) {
            throw invalid("GROUP BY must include the whole partition key, and with DISTINCT nothing else");
        }
        return primaryKey.subList(0, length);
    }

    public static boolean isReversed(DataStatement.Select select, TableLayout layout, WhereClause where) {
        if (select.orderBy().isEmpty()) {
            return false;
        }
        if (!where.namesPartitions()) {
            throw invalid("ORDER BY is only supported when the partition key is restricted by = or IN");
        }
        List<String> names =
                select.orderBy().stream().map(DataStatement.Ordering::column).toList();
        matchKeyPrefix(layout.clusteringKey(), names, layout.table(), where, "ORDER BY");
        List<Boolean> directions = select.orderBy().stream()
                .map(ordering -> ordering.isDescending()
                        != layout.table().getColumn(ordering.column()).isDescending())
                .distinct()
                .toList();
        if (directions.size() > 1) {
            throw invalid("ORDER BY must follow the clustering order or its exact reverse");
        }
        return directions.getFirst();
    }

    /** The length of the prefix of {@code key} that {@code names} lists. It may omit columns with a single value. */
    private static int matchKeyPrefix(
            List<Column> key, List<String> names, Table table, WhereClause where, String clause) {
        int length = 0;
        for (String name : names) {
            Column column = table.getColumn(name);
            while (length < key.size() && !key.get(length).equals(column) && where.hasSingleValue(key.get(length))) {
                length++;
            }
            if (length == key.size() || !key.get(length++).equals(column)) {
                throw invalid("%s must follow the order of the primary key, which does not allow %s here"
                        .formatted(clause, name));
            }
        }
        return length;
    }
}

package io.rondo.cql.where;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.command.Comparison;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.RowView;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Index;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.Relation;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A WHERE clause, divided into what selects partitions, what selects slices, and filters. */
public final class WhereClause {
    private record TokenBound(Operator operator, Term token) {}

    private final int tableId;
    private final List<Restriction> restrictions;
    private final List<TokenBound> tokenBounds;

    /** One enumeration for each partition key column; empty if the clause needs a scan. */
    private final List<Restriction> partitionKey = new ArrayList<>();

    private final ClusteringRestrictions clustering;
    private final List<Restriction> filters;
    private final boolean hasVolatilePartitionKey;
    private final boolean namesOneRow;

    /** The equality by which an index selects the rows, in a clause that would otherwise need a scan. It is no filter. */
    private @Nullable Restriction indexedEquality;

    private WhereClause(TableLayout layout, List<Restriction> restrictions, List<TokenBound> tokenBounds) {
        checkConflicts(restrictions);
        this.tableId = layout.table().id();
        this.restrictions = restrictions;
        this.tokenBounds = tokenBounds;
        for (Column column : layout.partitionKey()) {
            restrictions.stream()
                    .filter(restriction -> restriction.getFirstColumn().equals(column) && restriction.isEnumeration())
                    .forEach(partitionKey::add);
        }
        if (partitionKey.size() < layout.partitionKey().size()) {
            partitionKey.clear();
        }
        hasVolatilePartitionKey = partitionKey.stream().anyMatch(Restriction::isVolatile);
        partitionKey.forEach(ComputedKeys::checkPartitionKey);
        filters = new ArrayList<>(restrictions);
        filters.removeAll(partitionKey);
        clustering = ClusteringRestrictions.extract(
                layout.clusteringKey(), partitionKey.isEmpty() ? new ArrayList<>() : filters);
        namesOneRow = namesPartitions()
                && clustering.namesRows()
                && tokenBounds.isEmpty()
                && restrictions.stream()
                        .allMatch(restriction -> restriction.operator() == Operator.EQUAL && !restriction.isTuple());
    }

    public static WhereClause of(TableLayout layout, List<Restriction> restrictions) {
        return new WhereClause(layout, restrictions, List.of());
    }

    public static WhereClause compile(TermCompiler compiler, List<Relation> relations) {
        List<Restriction> restrictions = new ArrayList<>();
        List<TokenBound> tokenBounds = new ArrayList<>();
        for (Relation relation : relations) {
            if (relation.left() instanceof Expression.Call call
                    && call.function().name().equals("token")) {
                checkTokenRelation(compiler.getLayout(), call, relation.operator(), tokenBounds);
                tokenBounds.add(new TokenBound(
                        relation.operator(),
                        compiler.compile(relation.right(), "partition key token", NativeType.BIGINT)));
            } else {
                restrictions.add(Restriction.compile(compiler, relation));
            }
        }
        return new WhereClause(compiler.getLayout(), restrictions, tokenBounds);
    }

    /** Whether the clause lists its partitions. Otherwise it needs a scan, and all its restrictions are filters. */
    public boolean namesPartitions() {
        return !partitionKey.isEmpty();
    }

    public boolean hasTokenBounds() {
        return !tokenBounds.isEmpty();
    }

    public boolean hasVolatilePartitionKey() {
        return hasVolatilePartitionKey;
    }

    public boolean restricts(Column.Kind kind) {
        return restrictions.stream()
                .anyMatch(restriction -> restriction.getFirstColumn().kind() == kind);
    }

    /** Whether a column of {@code kind} is restricted by IN with possibly several values. */
    public boolean hasIn(Column.Kind kind) {
        return restrictions.stream()
                .anyMatch(restriction -> restriction.getFirstColumn().kind() == kind && isMultiValued(restriction));
    }

    public boolean hasSingleValue(Column column) {
        return restrictions.stream()
                .anyMatch(restriction -> restriction.columns().contains(column)
                        && restriction.isEnumeration()
                        && !isMultiValued(restriction));
    }

    /** The first column that needs a filter, or null if none does. */
    public @Nullable Column findFilteredColumn() {
        return filters.isEmpty() ? null : filters.getFirst().getFirstColumn();
    }

    /** As {@link #findFilteredColumn}, without the filters that an index of {@code table} could answer. */
    public @Nullable Column findUnindexedFilter(Table table) {
        return filters.stream()
                .filter(filter -> findReadyIndex(table, filter) == null)
                .map(Restriction::getFirstColumn)
                .findFirst()
                .orElse(null);
    }

    /** Turns a filter into a lookup, unless the clause names its partitions. Returns the index of {@code table} that answers it, or null. */
    public @Nullable Index selectIndex(Table table) {
        Index selected = null;
        for (Restriction filter : namesPartitions() ? List.<Restriction>of() : filters) {
            Index index = findReadyIndex(table, filter);
            if (index != null && (selected == null || (index.isUnique() && !selected.isUnique()))) {
                selected = index;
                indexedEquality = filter;
            }
        }
        filters.remove(indexedEquality);
        return selected;
    }

    /** The value to look up in the result of {@link #selectIndex}. */
    public byte[] bindIndexedValue(Bindings bindings) {
        return requireNonNull(indexedEquality).evaluateSingle(bindings);
    }

    private static @Nullable Index findReadyIndex(Table table, Restriction filter) {
        Index index = filter.operator() == Operator.EQUAL && !filter.isTuple()
                ? table.findIndex(filter.getFirstColumn())
                : null;
        return index != null && index.isReady() ? index : null;
    }

    public ClusteringRestrictions getClustering() {
        return clustering;
    }

    /** See {@link Plan#getPartitionKeyIndexes}. */
    public List<Integer> getPartitionKeyIndexes() {
        List<Integer> indexes = partitionKey.stream()
                .map(restriction -> restriction.operator() == Operator.EQUAL
                        ? restriction.operands().terms().getFirst().markerIndex()
                        : Term.NO_MARKER)
                .toList();
        return indexes.contains(Term.NO_MARKER) ? List.of() : indexes;
    }

    /** Whether the clause has only relations of the form {@code column = value}, and one for each primary key column. */
    public boolean namesOneRow() {
        return namesOneRow;
    }

    /** The key of a clause that {@link #namesOneRow}, without the lists of partitions and slices. */
    public byte[] bindRowKey(Bindings bindings) {
        ByteWriter key = Partition.startRowKey(
                        tableId, bindPartitionKeys(bindings).getFirst())
                .writeRaw(Slice.ALL_ROWS.start());
        for (int index = 0; index < clustering.enumerations().size(); index++) {
            Restriction restriction = clustering.enumerations().get(index);
            Slice.writeClusteringValue(restriction.getFirstColumn(), restriction.evaluateSingle(bindings), key);
        }
        return Writers.releaseToArray(key);
    }

    /** The partitions that the clause names, in the order of their key values. */
    public List<Partition> bindPartitions(Bindings bindings) {
        List<byte[]> keys = bindPartitionKeys(bindings);
        checkPartitionCount(keys);
        List<Partition> partitions = new ArrayList<>(keys.size());
        KeyBytes keyBytes = new KeyBytes();
        for (int index = 0; index < keys.size(); index++) {
            keyBytes.addBounds(keys.get(index), null);
            partitions.add(Partition.create(tableId, keys.get(index)));
        }
        if (hasTokenBounds()) {
            TokenRange range = bindTokenRange(bindings);
            partitions.removeIf(partition -> !range.contains(partition.token()));
        }
        return partitions;
    }

    public TokenRange bindTokenRange(Bindings bindings) {
        TokenRange range = TokenRange.ALL;
        for (TokenBound bound : tokenBounds) {
            range = range.restrict(
                    bound.operator(), Values.toLong(bound.token().evaluateNonNull(bindings, "the token")));
        }
        return range;
    }

    public Predicate<RowView> bindFilter(Bindings bindings) {
        if (filters.isEmpty()) {
            return row -> true;
        }
        List<Predicate<RowView>> tests = filters.stream()
                .map(restriction -> restriction.bindFilter(bindings))
                .toList();
        return row -> tests.stream().allMatch(test -> test.test(row));
    }

    private List<byte[]> bindPartitionKeys(Bindings bindings) {
        return hasVolatilePartitionKey
                ? bindings.evaluatePartitionKeys(() -> evaluatePartitionKeys(bindings))
                : evaluatePartitionKeys(bindings);
    }

    private List<byte[]> evaluatePartitionKeys(Bindings bindings) {
        if (partitionKey.size() == 1) {
            return partitionKey.getFirst().evaluateForPartitions(bindings);
        }
        List<List<byte[]>> operands = new ArrayList<>(partitionKey.size());
        for (Restriction restriction : partitionKey) {
            operands.add(restriction.evaluateForPartitions(bindings));
            if (operands.getLast().isEmpty()) {
                return List.of();
            }
        }
        List<byte[]> keys = new ArrayList<>(1);
        addCompositeKeys(operands, new ArrayList<>(operands.size()), keys, new KeyBytes());
        return keys;
    }

    /** Adds to {@code keys} the serialized keys that start with {@code keyValues}. {@code operands} has the values of each column. */
    private static void addCompositeKeys(
            List<List<byte[]>> operands, List<byte[]> keyValues, List<byte[]> keys, KeyBytes keyBytes) {
        if (keyValues.size() == operands.size()) {
            keys.add(Partition.serializeKey(keyValues));
            checkPartitionCount(keys);
            keyBytes.addBounds(keys.getLast(), null);
            return;
        }
        for (byte[] value : operands.get(keyValues.size())) {
            keyValues.add(value);
            addCompositeKeys(operands, keyValues, keys, keyBytes);
            keyValues.removeLast();
        }
    }

    private static void checkPartitionCount(List<byte[]> keys) {
        Limits.check("number of partitions in the request", keys.size(), Limits.MAX_REQUEST_PARTITIONS);
    }

    private static boolean isMultiValued(Restriction restriction) {
        return restriction.operands().isList() || restriction.operands().terms().size() != 1;
    }

    private static void checkTokenRelation(
            TableLayout layout, Expression.Call call, Operator operator, List<TokenBound> earlier) {
        List<Expression.Identifier> expected = layout.partitionKey().stream()
                .map(column -> new Expression.Identifier(column.name()))
                .toList();
        if (!call.arguments().equals(expected)) {
            throw invalid("The arguments of token() must be the partition key columns in their order");
        }
        if (operator != Operator.EQUAL && !Comparison.isOrdering(operator)) {
            throw invalid("The operator " + operator + " cannot be used with token()");
        }
        if (earlier.stream().anyMatch(bound -> !areOppositeBounds(bound.operator(), operator))) {
            throw invalid("The token can have one lower and one upper bound, or one equality");
        }
    }

    private static void checkConflicts(List<Restriction> restrictions) {
        Map<Column, List<Restriction>> byColumn = new HashMap<>();
        for (Restriction restriction : restrictions) {
            for (Column column : restriction.columns()) {
                List<Restriction> others = byColumn.computeIfAbsent(column, _ -> new ArrayList<>());
                if (!others.isEmpty()
                        && !(areCompatible(others.getFirst(), restriction)
                                && areCompatible(others.getLast(), restriction))) {
                    throw invalid("Column " + column.name()
                            + " can have one lower and one upper bound, or one = or IN relation");
                }
                others.add(restriction);
            }
        }
    }

    private static boolean areCompatible(Restriction first, Restriction second) {
        return (testsElement(first) && testsElement(second))
                || (areOppositeBounds(first.operator(), second.operator())
                        && first.getFirstColumn().equals(second.getFirstColumn()));
    }

    private static boolean testsElement(Restriction restriction) {
        return !restriction.isEnumeration() && !Comparison.isOrdering(restriction.operator());
    }

    private static boolean areOppositeBounds(Operator first, Operator second) {
        return Comparison.isOrdering(first)
                && Comparison.isOrdering(second)
                && Comparison.isLowerBound(first) != Comparison.isLowerBound(second);
    }
}

package io.rondo.cql.where;

import static io.rondo.cql.CqlException.invalid;
import static io.rondo.cql.CqlException.unsupported;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.Comparison;
import io.rondo.cql.row.RowView;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.Relation;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NanValues;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.OrderedEncoding;
import io.rondo.cql.type.StructType;
import io.rondo.cql.type.TupleType;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.row.Keys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One relation of a WHERE clause, on columns.
 *
 * @param type that of the column, of its element if {@code mapKey} is present, or a tuple for {@code (a, b) > ...}
 * @param isVolatile whether the operands can differ between executions with the same values
 */
public record Restriction(
        List<Column> columns,
        boolean isTuple,
        @Nullable Term mapKey,
        DataType type,
        Operator operator,
        RightOperands operands,
        boolean isVolatile) {

    public static Restriction ofEquality(Column column, Term term) {
        return new Restriction(
                List.of(column), false, null, column.type(), Operator.EQUAL, RightOperands.of(term), false);
    }

    public static Restriction compile(TermCompiler compiler, Relation relation) {
        Table table = compiler.getLayout().table();
        Operator operator = relation.operator();
        if (operator == Operator.NOT_EQUAL || operator == Operator.IS_NULL || operator == Operator.IS_NOT_NULL) {
            throw unsupported("the operator " + operator + " in a WHERE clause");
        }
        int volatileCallCount = compiler.getVolatileCallCount();
        switch (relation.left()) {
            case Expression.Identifier(String name) -> {
                Column column = table.getColumn(name);
                if (column.type().isMultiCell() && operator != Operator.CONTAINS && operator != Operator.CONTAINS_KEY) {
                    throw invalid(
                            "Column %s is not frozen, so it cannot be restricted by %s".formatted(name, operator));
                }
                RightOperands operands = RightOperands.compile(compiler, relation, name, column.type());
                boolean isVolatile = compiler.getVolatileCallCount() != volatileCallCount;
                return new Restriction(List.of(column), false, null, column.type(), operator, operands, isVolatile);
            }
            case Expression.Element(Expression.Identifier(String name), Expression key)
            when operator != Operator.IN -> {
                Column column = table.getColumn(name);
                if (!(column.type() instanceof MapType map) || map.isFrozen() || operator != Operator.EQUAL) {
                    throw invalid(
                            "Only an entry of a map that is not frozen can be restricted, and only by =: " + name);
                }
                Term mapKey = compiler.compile(key, "key(" + name + ")", map.key());
                RightOperands operands = RightOperands.compile(compiler, relation, "value(" + name + ")", map.value());
                return new Restriction(List.of(column), false, mapKey, map.value(), operator, operands, false);
            }
            case Expression.Tuple tuple -> {
                return compileTuple(compiler, relation, tuple);
            }
            default ->
                throw CqlException.syntax(
                        "The left side of a relation must be a column, a map entry, a tuple of columns or token()");
        }
    }

    Column getFirstColumn() {
        return columns.getFirst();
    }

    /** Whether this is {@code =} or {@code IN} on whole values. */
    boolean isEnumeration() {
        return mapKey == null && (operator == Operator.EQUAL || operator == Operator.IN);
    }

    /** The operands, in the order of {@link #type} and without duplicates. */
    List<byte[]> evaluate(Bindings bindings) {
        return operator == Operator.IN
                ? groupOperands(bindings).stream().map(List::getFirst).toList()
                : List.of(evaluateSingle(bindings));
    }

    /** As {@link #evaluate}, for a partition key column, in which equal decimals of different scales are different values. */
    List<byte[]> evaluateForPartitions(Bindings bindings) {
        if (operator != Operator.IN || !type.contains(NativeType.DECIMAL::equals)) {
            return evaluate(bindings);
        }
        return groupOperands(bindings).stream()
                .flatMap(group -> group.stream().map(ByteBuffer::wrap).distinct())
                .map(ByteBuffer::array)
                .toList();
    }

    /** The operands of IN, in ordered groups of those that compare equal. */
    private Collection<List<byte[]>> groupOperands(Bindings bindings) {
        String name = getFirstColumn().name();
        // A comparison of most types would encode both values again.
        Map<byte[], List<byte[]>> valuesByEncoding = new TreeMap<>(Keys.ORDER);
        for (byte[] value : operands.evaluate(bindings, name)) {
            byte[] present = Term.checkPresent(value, name);
            byte[] encoding = OrderedEncoding.encode(type, present);
            bindings.setLiveBytes(bindings.getLiveBytes() + encoding.length);
            valuesByEncoding.computeIfAbsent(encoding, _ -> new ArrayList<>(1)).add(present);
        }
        return valuesByEncoding.values();
    }

    /** The operand of any operator but IN. */
    byte[] evaluateSingle(Bindings bindings) {
        return operands.terms()
                .getFirst()
                .evaluateNonNull(bindings, getFirstColumn().name());
    }

    /** Splits an operand into one value for each column. */
    List<byte[]> split(byte[] operand) {
        if (!isTuple) {
            return List.of(operand);
        }
        List<byte[]> values = new ArrayList<>();
        for (byte[] field : ((TupleType) type).unpack(operand)) {
            values.add(Term.checkPresent(field, columns.get(values.size()).name()));
        }
        return values;
    }

    /** This restriction as a test of rows. */
    Predicate<RowView> bindFilter(Bindings bindings) {
        DataType operandType =
                operator == Operator.IN ? type : operands.terms().getFirst().type();
        List<byte[]> candidates = evaluate(bindings).stream()
                .map(value -> NanValues.canonicalizeNan(operandType, value))
                .sorted(type::compare)
                .toList();
        byte[] key = mapKey == null ? null : mapKey.evaluateNonNull(bindings, "a map key");
        return row -> {
            byte[] stored = getActualValue(row, key);
            bindings.addComputation(stored == null ? 0 : stored.length);
            if (stored == null) {
                return false;
            }
            byte[] actual = NanValues.canonicalizeNan(type, stored);
            return operator == Operator.IN
                    ? Collections.binarySearch(candidates, actual, type::compare) >= 0
                    : Comparison.test(type, ByteView.of(actual), operator, ByteView.of(candidates.getFirst()));
        };
    }

    private byte @Nullable [] getActualValue(RowView row, byte @Nullable [] key) {
        if (isTuple) {
            List<byte @Nullable []> fields = new ArrayList<>();
            columns.forEach(column -> fields.add(row.getValue(column)));
            return StructType.pack(fields);
        }
        byte[] value = row.getValue(getFirstColumn());
        return key == null ? value : Elements.find(getFirstColumn().type(), value, key);
    }

    private static Restriction compileTuple(TermCompiler compiler, Relation relation, Expression.Tuple left) {
        List<Column> columns = new ArrayList<>();
        for (Expression element : left.elements()) {
            Column column = element instanceof Expression.Identifier(String name)
                    ? compiler.getLayout().table().getColumn(name)
                    : null;
            if (column == null
                    || column.kind() != Column.Kind.CLUSTERING
                    || (!columns.isEmpty()
                            && column.position() != columns.getLast().position() + 1)) {
                throw invalid("A multi-column relation must name consecutive clustering columns in their order");
            }
            columns.add(column);
        }
        if (relation.operator() == Operator.CONTAINS || relation.operator() == Operator.CONTAINS_KEY) {
            throw invalid(relation.operator() + " cannot be used in a multi-column relation");
        }
        TupleType type = new TupleType(columns.stream().map(Column::type).toList());
        String names = columns.stream().map(Column::name).collect(Collectors.joining(","));
        RightOperands operands = RightOperands.compile(compiler, relation, names, type, operand -> {
            if (!(operand instanceof Expression.Tuple(List<Expression> elements))) {
                return compiler.compile(operand, "(" + names + ")", type);
            }
            if (elements.size() != columns.size()) {
                throw invalid("Expected %d values for (%s), got %d".formatted(columns.size(), names, elements.size()));
            }
            List<Term> terms = new ArrayList<>();
            columns.forEach(column -> terms.add(compiler.compile(elements.get(terms.size()), column)));
            if (terms.stream().anyMatch(Term::isDeferred)) {
                throw ComputedKeys.createTupleError();
            }
            return new Term(type, bindings -> {
                List<byte @Nullable []> fields = new ArrayList<>();
                terms.forEach(term -> fields.add(term.evaluateNonNull(bindings, names)));
                return StructType.pack(fields);
            });
        });
        return new Restriction(columns, true, null, type, relation.operator(), operands, false);
    }
}

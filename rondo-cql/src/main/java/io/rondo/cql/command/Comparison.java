package io.rondo.cql.command;

import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.DataType;
import io.rondo.protocol.bytes.ByteView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The meaning of the relational operators, in IF clauses and in filters. */
public final class Comparison {
    private Comparison() {}

    /** Evaluates {@code actual operator expected}. For IN, {@code expected} is one of the candidates. */
    public static boolean test(
            DataType type, @Nullable ByteView actual, Operator operator, @Nullable ByteView expected) {
        return switch (operator) {
            case IS_NULL -> actual == null;
            case IS_NOT_NULL -> actual != null;
            case CONTAINS, CONTAINS_KEY ->
                actual != null
                        && expected != null
                        && contains((CollectionType) type, actual.toArray(), operator, expected.toArray());
            default -> compare(type, actual, operator, isEmptyMultiCellCollection(type, expected) ? null : expected);
        };
    }

    /** Whether {@code value} is stored as no cells, and is therefore the same as null. */
    public static boolean isEmptyMultiCellCollection(DataType type, @Nullable ByteView value) {
        return value != null
                && value.getLength() == Integer.BYTES
                && type instanceof CollectionType
                && type.isMultiCell();
    }

    public static boolean isOrdering(Operator operator) {
        return isLowerBound(operator) || operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL;
    }

    public static boolean isLowerBound(Operator operator) {
        return operator == Operator.GREATER || operator == Operator.GREATER_OR_EQUAL;
    }

    public static boolean isInclusive(Operator operator) {
        return operator == Operator.LESS_OR_EQUAL || operator == Operator.GREATER_OR_EQUAL;
    }

    private static boolean compare(
            DataType type, @Nullable ByteView actual, Operator operator, @Nullable ByteView expected) {
        if (actual == null || expected == null) {
            boolean isEqual = actual == null && expected == null;
            return !isOrdering(operator) && isEqual != (operator == Operator.NOT_EQUAL);
        }
        int order = type.compare(actual, expected);
        if (!isOrdering(operator)) {
            return (order == 0) != (operator == Operator.NOT_EQUAL);
        }
        return order == 0 ? isInclusive(operator) : (order > 0) == isLowerBound(operator);
    }

    private static boolean contains(CollectionType type, byte[] actual, Operator operator, byte[] expected) {
        List<byte[]> elements = type.unpack(actual);
        int width = type.getSubtypes().size();
        for (int index = operator == Operator.CONTAINS ? width - 1 : 0; index < elements.size(); index += width) {
            if (type.getElementType(index).compare(elements.get(index), expected) == 0) {
                return true;
            }
        }
        return false;
    }
}

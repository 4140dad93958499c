package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.function.ScalarFunction;
import io.rondo.cql.row.Limits;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NanValues;
import io.rondo.cql.type.OrderedEncoding;
import io.rondo.protocol.bytes.ByteView;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The elements that one statement assigns in one row. It must not compute one of them twice: both values start from the state before the
 * statement, so a credit would replace a debit.
 */
final class AssignedElements {
    private record ElementId(int columnId, ByteBuffer orderedKey) {}

    private final InitialRows rows;
    private final Set<ElementId> elements = new HashSet<>();

    AssignedElements(InitialRows rows) {
        this.rows = rows;
    }

    /** Records that {@code value} is assigned to the element at {@code key} of a column of {@code type}. */
    void addElement(int columnId, DataType type, byte[] key, Operand value) {
        DataType keyType = Elements.getKeyType(type);
        Limits.checkValueSize(keyType, key);
        rows.getSteps().addKey(key.length);
        NanValues.checkSortKey(keyType, key);
        if (!elements.add(new ElementId(columnId, ByteBuffer.wrap(OrderedEncoding.encode(keyType, key))))
                && value.isComputed()) {
            throw invalid("One statement assigns the same element twice; nothing was applied");
        }
    }

    /** Records the computed entries of the map literals in {@code operation}. */
    void addLiterals(Operation operation) {
        AssignedElements target = operation.kind() == Operation.Kind.SET_ELEMENT ? new AssignedElements(rows) : this;
        target.addLiteral(operation.columnId(), operation.operand());
    }

    private void addLiteral(int columnId, Operand operand) {
        if (!(operand instanceof FunctionCall(ScalarFunction function, List<Operand> parts)
                && function.kind() == ScalarFunction.Kind.PACK)) {
            return;
        }
        for (int index = 0; index < parts.size(); index++) {
            Operand part = parts.get(index);
            if (function.resultType() instanceof MapType type && index % 2 == 1 && part.isComputed()) {
                ByteView key = parts.get(index - 1).getValue(rows);
                if (key != null) {
                    addElement(columnId, type, key.toArray(), part);
                }
            }
            new AssignedElements(rows).addLiteral(columnId, part);
        }
    }
}

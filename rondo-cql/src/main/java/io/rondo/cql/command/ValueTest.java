package io.rondo.cql.command;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NanValues;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.TypeCodec;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A relation as a condition.
 *
 * @param type that of {@code subject}
 * @param operands the candidates of IN; a single operand for every other operator
 * @param isNullComparable whether null equals null and differs from every value, as in the IF clause of a write. Any other comparison
 *     with null is unknown.
 */
public record ValueTest(
        Operand subject, DataType type, Operator operator, List<Operand> operands, boolean isNullComparable)
        implements Operand {
    /** Indexed by encoded value, which must not depend on the declaration order of the syntax tree's enum. */
    static final List<Operator> OPERATORS = List.of(
            Operator.EQUAL,
            Operator.NOT_EQUAL,
            Operator.LESS,
            Operator.LESS_OR_EQUAL,
            Operator.GREATER,
            Operator.GREATER_OR_EQUAL,
            Operator.IN,
            Operator.CONTAINS,
            Operator.CONTAINS_KEY,
            Operator.IS_NULL,
            Operator.IS_NOT_NULL);

    private static final List<Operand> NULL_OPERANDS = List.of(Operand.NULL);

    public static ValueTest ofPresence(Operand subject, boolean isPresent) {
        return new ValueTest(
                subject, NativeType.BLOB, isPresent ? Operator.IS_NOT_NULL : Operator.IS_NULL, NULL_OPERANDS, true);
    }

    @Override
    public @Nullable ByteView getValue(InitialRows rows) {
        return testSubject(subject instanceof ColumnReference column ? rows.getRow(column.rowIndex()) : null, rows);
    }

    /** @param subjectRow a state of the row of {@link #subject} if that is a {@link ColumnReference}, otherwise null */
    @Nullable
    ByteView testSubject(@Nullable StoredRow subjectRow, InitialRows rows) {
        if (operator == Operator.IS_NULL || operator == Operator.IS_NOT_NULL) {
            boolean isPresent = subjectRow == null
                    ? subject.getValue(rows) != null
                    : ((ColumnReference) subject).isPresent(subjectRow, rows);
            return Connective.toValue(isPresent == (operator == Operator.IS_NOT_NULL));
        }
        if (operator == Operator.CONTAINS || operator == Operator.CONTAINS_KEY) {
            ByteView expected = operands.getFirst().getValue(rows);
            if (expected == null) {
                return null;
            }
            List<Cell> cells = subjectRow == null
                    ? subject.getCells(type, rows)
                    : ((ColumnReference) subject).getCells(subjectRow, rows);
            return Connective.toValue(containsElement(cells, expected, rows));
        }
        ByteView actual =
                subjectRow == null ? subject.getValue(rows) : ((ColumnReference) subject).getValue(subjectRow, rows);
        boolean isUnknown = false;
        for (int index = 0; index < operands.size(); index++) {
            ByteView expected = operands.get(index).getValue(rows);
            if ((actual == null || expected == null) && (!isNullComparable || Comparison.isOrdering(operator))) {
                isUnknown = true;
            } else if (compareValues(type, actual, operator, expected, rows)) {
                return Connective.toValue(true);
            }
        }
        return isUnknown ? null : Connective.toValue(false);
    }

    /** Whether release 0.6.0 can encode the subject and the operands. */
    public boolean hasPlainOperands() {
        for (int index = 0; index < operands.size(); index++) {
            if (operands.get(index).isComputed()) {
                return false;
            }
        }
        return subject instanceof ColumnReference;
    }

    private static boolean compareValues(
            DataType type,
            @Nullable ByteView actual,
            Operator operator,
            @Nullable ByteView expected,
            InitialRows rows) {
        if (actual != null && expected != null) {
            rows.getSteps().addComparison(type, actual, expected);
            if (rows.isNanGreatest() && actual.compareUnsigned(expected) != 0 && NanValues.mayContainNan(type)) {
                return Comparison.test(
                        type,
                        ByteView.of(NanValues.canonicalizeNan(type, actual.toArray())),
                        operator,
                        ByteView.of(NanValues.canonicalizeNan(type, expected.toArray())));
            }
        }
        return Comparison.test(type, actual, operator, expected);
    }

    private boolean containsElement(List<Cell> cells, ByteView expected, InitialRows rows) {
        return (operator == Operator.CONTAINS_KEY || type instanceof SetType)
                ? ElementCells.findElement(type, cells, expected, rows.getSteps()) != null
                : cells.stream()
                        .anyMatch(cell -> compareValues(
                                type.getSubtypes().getLast(), cell.getValue(), Operator.EQUAL, expected, rows));
    }

    @Override
    public void write(ByteWriter writer) {
        subject.write(Tag.VALUE_TEST.writeTo(writer));
        TypeCodec.write(type, writer);
        Operand.writeAll(operands, writer.writeByte(OPERATORS.indexOf(operator)));
        writer.writeBoolean(isNullComparable);
    }

    static ValueTest read(ByteReader reader) {
        return new ValueTest(
                Operand.read(reader),
                TypeCodec.read(reader),
                OPERATORS.get(reader.readByte()),
                reader.readList(Operand::read),
                reader.readBoolean());
    }
}

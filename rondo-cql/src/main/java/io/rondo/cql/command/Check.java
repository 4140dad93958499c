package io.rondo.cql.command;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NanValues;
import io.rondo.cql.type.SetType;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One conjunct of the condition of a {@link WriteCommand}.
 *
 * @param operands the candidates of IN; a single operand for every other operator
 * @param mutationCount the number of mutations of the command after which {@code subject} is read. Release 0.4.0 knows only 0.
 */
public record Check(
        int statementIndex, ColumnReference subject, Operator operator, List<Operand> operands, int mutationCount) {
    private static final int HAS_MUTATION_COUNT = 0x80;

    /** Indexed by encoded value, which must not depend on the declaration order of the syntax tree's enum. */
    private static final List<Operator> OPERATORS = List.of(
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

    public Check(int statementIndex, ColumnReference subject, Operator operator, List<Operand> operands) {
        this(statementIndex, subject, operator, operands, 0);
    }

    public static Check ofPresence(int statementIndex, ColumnReference subject, boolean isPresent) {
        return new Check(
                statementIndex, subject, isPresent ? Operator.IS_NOT_NULL : Operator.IS_NULL, List.of(Operand.NULL));
    }

    /** @param subjectRow a state of the row of {@link #subject} */
    boolean test(StoredRow subjectRow, InitialRows rows) {
        if (operator == Operator.IS_NULL || operator == Operator.IS_NOT_NULL) {
            return subject.isPresent(subjectRow, rows) == (operator == Operator.IS_NOT_NULL);
        }
        if (operator == Operator.CONTAINS || operator == Operator.CONTAINS_KEY) {
            ByteView expected = operands.getFirst().getValue(rows);
            return expected != null && containsElement(subject.getCells(subjectRow, rows), expected, rows);
        }
        DataType type = subject.getValueType();
        ByteView actual = subject.getValue(subjectRow, rows);
        for (int index = 0; index < operands.size(); index++) {
            ByteView expected = operands.get(index).getValue(rows);
            if (compareValues(type, actual, operator, expected, rows)) {
                return true;
            }
        }
        return false;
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
        DataType type = subject.getValueType();
        return (operator == Operator.CONTAINS_KEY || type instanceof SetType)
                ? ElementCells.findElement(type, cells, expected, rows.getSteps()) != null
                : cells.stream()
                        .anyMatch(cell -> compareValues(
                                type.getSubtypes().getLast(), cell.getValue(), Operator.EQUAL, expected, rows));
    }

    void write(ByteWriter writer) {
        subject.write(writer.writeVarint(statementIndex));
        writer.writeByte(OPERATORS.indexOf(operator) | (mutationCount == 0 ? 0 : HAS_MUTATION_COUNT))
                .writeList(operands, (output, operand) -> operand.write(output));
        if (mutationCount > 0) {
            writer.writeVarint(mutationCount);
        }
    }

    static Check read(ByteReader reader) {
        int statementIndex = reader.readVarint();
        ColumnReference subject = ColumnReference.read(reader);
        int code = reader.readByte();
        return new Check(
                statementIndex,
                subject,
                OPERATORS.get(code & ~HAS_MUTATION_COUNT),
                reader.readList(Operand::read),
                (code & HAS_MUTATION_COUNT) == 0 ? 0 : reader.readVarint());
    }
}

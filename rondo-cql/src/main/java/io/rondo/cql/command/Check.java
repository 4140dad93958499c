package io.rondo.cql.command;

import io.rondo.cql.row.StoredRow;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * One conjunct of the conditions of a write or batch. It holds only if {@code condition} is true.
 *
 * @param mutationCount the number of mutations after which the subject of a {@linkplain #isPlain plain} condition is read
 */
public record Check(int statementIndex, Operand condition, int mutationCount) {
    private static final int HAS_MUTATION_COUNT = 0x80;

    /** In the position of the operator: the subject before it is unused, and the condition follows. */
    private static final int COMPUTED_CONDITION = 0x7F;

    public Check(
            int statementIndex, ColumnReference subject, Operator operator, List<Operand> operands, int mutationCount) {
        this(statementIndex, new ValueTest(subject, subject.getValueType(), operator, operands, true), mutationCount);
    }

    public static Check ofPresence(int statementIndex, Operand subject, boolean isPresent) {
        return new Check(statementIndex, ValueTest.ofPresence(subject, isPresent), 0);
    }

    /** Whether a program with this check needs no {@link ProgramLogic}. */
    public boolean isPlain() {
        return condition instanceof ValueTest test && test.isNullComparable() && test.hasPlainOperands();
    }

    /** The subject of a plain check. */
    ColumnReference subject() {
        return (ColumnReference) ((ValueTest) condition).subject();
    }

    /** Tests a plain check on {@code subjectRow}, a state of the row of {@link #subject}. */
    boolean test(StoredRow subjectRow, InitialRows rows) {
        return Connective.isTrue(((ValueTest) condition).testSubject(subjectRow, rows));
    }

    void write(ByteWriter writer) {
        writer.writeVarint(statementIndex);
        if (!isPlain()) {
            ColumnReference.ofRow(0).writeFields(writer);
            condition.write(writer.writeByte(COMPUTED_CONDITION));
            return;
        }
        ValueTest test = (ValueTest) condition;
        subject().writeFields(writer);
        writer.writeByte(ValueTest.OPERATORS.indexOf(test.operator()) | (mutationCount == 0 ? 0 : HAS_MUTATION_COUNT));
        Operand.writeAll(test.operands(), writer);
        if (mutationCount > 0) {
            writer.writeVarint(mutationCount);
        }
    }

    static Check read(ByteReader reader) {
        int statementIndex = reader.readVarint();
        ColumnReference subject = ColumnReference.read(reader);
        int code = reader.readByte();
        if (code == COMPUTED_CONDITION) {
            return new Check(statementIndex, Operand.read(reader), 0);
        }
        return new Check(
                statementIndex,
                subject,
                ValueTest.OPERATORS.get(code & ~HAS_MUTATION_COUNT),
                reader.readList(Operand::read),
                (code & HAS_MUTATION_COUNT) == 0 ? 0 : reader.readVarint());
    }
}

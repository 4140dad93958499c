package io.rondo.cql.command;

import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@code operands} from left to right, and stops at the first that decides the result. Conditions have SQL's three values:
 * true, false, and null for unknown.
 */
public record Connective(Kind kind, List<Operand> operands) implements Operand {
    /** Encoded by ordinal. */
    public enum Kind {
        AND,
        OR,
        NOT,
        COALESCE
    }

    private static final Kind[] KINDS = Kind.values();
    private static final ByteView TRUE = ByteView.of(Values.ofBoolean(true));
    private static final ByteView FALSE = ByteView.of(Values.ofBoolean(false));

    static ByteView toValue(boolean isTrue) {
        return isTrue ? TRUE : FALSE;
    }

    static boolean isTrue(@Nullable ByteView value) {
        return value != null && value.toLong() != 0;
    }

    @Override
    public @Nullable ByteView getValue(InitialRows rows) {
        boolean isUnknown = false;
        for (Operand operand : operands) {
            rows.getSteps().addSteps(1);
            ByteView value = operand.getValue(rows);
            if (value == null) {
                isUnknown = true;
            } else if (kind == Kind.NOT) {
                return toValue(!isTrue(value));
            } else if (kind == Kind.COALESCE || isTrue(value) == (kind == Kind.OR)) {
                return value;
            }
        }
        return isUnknown ? null : toValue(kind == Kind.AND);
    }

    @Override
    public void write(ByteWriter writer) {
        Operand.writeAll(operands, Tag.CONNECTIVE.writeTo(writer).writeByte(kind.ordinal()));
    }

    static Connective read(ByteReader reader) {
        return new Connective(KINDS[reader.readByte()], reader.readList(Operand::read));
    }
}

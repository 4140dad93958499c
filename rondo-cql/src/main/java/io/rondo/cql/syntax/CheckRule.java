package io.rondo.cql.syntax;

import org.jspecify.annotations.Nullable;

/**
 * One conjunct of the CHECK clause of a column.
 *
 * @param operator null exactly if {@code operand} is, which is for {@link Kind#NOT_NULL} and {@link Kind#JSON}
 */
public record CheckRule(Kind kind, Relation.@Nullable Operator operator, Expression.@Nullable Literal operand) {
    public static final CheckRule NOT_NULL = new CheckRule(Kind.NOT_NULL, null, null);

    /** Stored by ordinal. All but the first two are the names of functions. */
    public enum Kind {
        NOT_NULL,
        VALUE,
        LENGTH,
        OCTET_LENGTH,
        JSON,
        REGEXP
    }

    /** The rule as CQL, for the column {@code columnName}. */
    public String formatCql(String columnName) {
        String subject = switch (kind) {
            case NOT_NULL -> "NOT NULL";
            case VALUE -> Identifiers.quoteName(columnName);
            default -> kind + "()";
        };
        if (operand == null) {
            return subject;
        }
        String constant = switch (operand.kind()) {
            case STRING -> Identifiers.quoteString(operand.text());
            case BLOB -> "0x" + operand.text();
            default -> operand.text();
        };
        return subject + " " + operator + " " + constant;
    }
}

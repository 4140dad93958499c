package io.rondo.cql.schema;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.syntax.CheckRule;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.Relation;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The CHECK clause of one column. Writes obey it whether or not it is validated. A column has at most one that is validated, and one that
 * is to replace it.
 *
 * @param validation null once all stored rows are known to satisfy {@code rules}
 */
public record Constraint(
        int columnId, List<CheckRule> rules, @Nullable Validation validation) {
    /**
     * Identifies the scan that one {@code ALTER TABLE} has started.
     *
     * @param schemaVersion the first one in which writes obey the constraint
     * @param hostId the node that runs the scan unless it is down
     */
    public record Validation(long schemaVersion, UUID hostId) {}

    public boolean isValidated() {
        return validation == null;
    }

    public boolean hasPattern() {
        return rules.stream().anyMatch(rule -> rule.kind() == CheckRule.Kind.REGEXP);
    }

    public Constraint withValidation(@Nullable Validation newValidation) {
        return new Constraint(columnId, rules, newValidation);
    }

    public String formatCql(String columnName) {
        return rules.stream()
                .map(rule -> rule.formatCql(columnName))
                .collect(Collectors.joining(" AND ", "CHECK ", ""));
    }

    void write(ByteWriter writer) {
        writer.writeList(rules, Constraint::writeRule)
                .writeNullable(
                        validation,
                        (output, each) ->
                                output.writeLong(each.schemaVersion()).writeBytes(Values.ofUuid(each.hostId())));
    }

    static Constraint read(ByteReader reader, int columnId) {
        return new Constraint(
                columnId,
                reader.readList(Constraint::readRule),
                reader.readNullable(input -> new Validation(input.readLong(), Values.toUuid(input.readBytes()))));
    }

    private static void writeRule(ByteWriter writer, CheckRule rule) {
        writer.writeByte(rule.kind().ordinal())
                .writeNullable(
                        rule.operand(),
                        (output, operand) -> output.writeByte(
                                        requireNonNull(rule.operator()).ordinal())
                                .writeByte(operand.kind().ordinal())
                                .writeString(operand.text()));
    }

    private static CheckRule readRule(ByteReader reader) {
        CheckRule.Kind kind = CheckRule.Kind.values()[reader.readByte()];
        return reader.readBoolean()
                ? new CheckRule(
                        kind,
                        Relation.Operator.values()[reader.readByte()],
                        new Expression.Literal(
                                Expression.Literal.Kind.values()[reader.readByte()], reader.readString()))
                : new CheckRule(kind, null, null);
    }
}

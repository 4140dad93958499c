package io.rondo.cql.ddl;

import static io.rondo.cql.CqlException.invalid;
import static io.rondo.cql.CqlException.unsupported;

import io.rondo.cql.command.CompiledRule;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.CheckRule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes the constraints of a table. See journal/constraints.md. */
public final class ConstraintEditor {
    private ConstraintEditor() {}

    /**
     * Gives {@code column} the constraint {@code rules}, or none if they are empty. The previous one stays until the new one is validated.
     *
     * @param validation null if no stored row can violate {@code rules}
     */
    static Table setRules(
            Table table, Column column, List<CheckRule> rules, Constraint.@Nullable Validation validation) {
        List<Constraint> previous = table.getConstraints(column);
        if (previous.stream()
                .anyMatch(constraint ->
                        !constraint.isValidated() && constraint.rules().equals(rules))) {
            return table;
        }
        List<Constraint> validated =
                previous.stream().filter(Constraint::isValidated).toList();
        List<Constraint> constraints = new ArrayList<>(table.constraints());
        constraints.removeAll(previous);
        if (!rules.isEmpty()) {
            boolean needsValidation = validation != null
                    && validated.stream()
                            .noneMatch(constraint -> constraint.rules().containsAll(rules));
            constraints.addAll(needsValidation ? validated : List.of());
            constraints.add(new Constraint(column.id(), rules, needsValidation ? validation : null));
            if (constraints.getLast().hasPattern()) {
                CompiledRule.checkCompilationSteps(constraints);
            }
            checkRules(column, rules);
        }
        return table.withConstraints(constraints);
    }

    /** Replaces the previous constraints by those of {@code validation} if {@code isSatisfied}, and otherwise removes the latter. */
    public static Table finishValidation(Table table, Constraint.Validation validation, boolean isSatisfied) {
        List<Constraint> constraints = new ArrayList<>(table.constraints());
        for (Constraint finished : table.getConstraints(validation)) {
            constraints.remove(finished);
            if (isSatisfied) {
                constraints.removeIf(constraint -> constraint.columnId() == finished.columnId());
                constraints.add(finished.withValidation(null));
            }
        }
        return table.withConstraints(constraints);
    }

    private static void checkRules(Column column, List<CheckRule> rules) {
        if (rules.contains(CheckRule.NOT_NULL)) {
            if (column.isPrimaryKey()) {
                throw invalid("NOT NULL cannot be specified on PRIMARY KEY column " + column.name()
                        + ", which is never null");
            }
            if (column.kind() == Column.Kind.STATIC || column.type().isMultiCell()) {
                throw unsupported("NOT NULL on the %s column %s"
                        .formatted(column.type().isMultiCell() ? "non-frozen" : "static", column.name()));
            }
        }
        List<CompiledRule> compiled =
                rules.stream().map(rule -> new CompiledRule(column, rule)).toList();
        for (CompiledRule first : compiled) {
            for (CompiledRule second : compiled) {
                if (first.contradicts(second)) {
                    throw invalid("The constraints %s and %s are not satisfiable"
                            .formatted(first.formatCql(), second.formatCql()));
                }
            }
        }
    }
}

package io.rondo.cql.request;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.CheckRule;
import io.rondo.cql.syntax.SchemaStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The constraints of {@code table} that one statement asks for, and that await {@code validation}. */
record PendingConstraints(Table table, Constraint.Validation validation) {
    /** Null unless {@code statement}, which has led to {@code schema}, must wait for a validation. That may be one of an earlier copy. */
    static @Nullable PendingConstraints find(
            Schema schema, SchemaStatement statement, @Nullable String sessionKeyspace) {
        if (!(statement instanceof SchemaStatement.AlterTable alter)) {
            return null;
        }
        Table table = schema.findTable(
                new SchemaScope(schema, sessionKeyspace).getKeyspaceName(alter.table()),
                alter.table().name());
        Map<String, List<CheckRule>> rulesByColumn = new HashMap<>();
        switch (alter.alteration()) {
            case SchemaStatement.Alteration.SetCheck check -> rulesByColumn.put(check.column(), check.rules());
            case SchemaStatement.Alteration.Add add ->
                add.definitions().forEach(definition -> rulesByColumn.put(definition.name(), definition.rules()));
            default -> {}
        }
        return table == null
                ? null
                : table.columns().stream()
                        .flatMap(column -> table.getConstraints(column).stream()
                                .filter(constraint -> !constraint.isValidated()
                                        && constraint.rules().equals(rulesByColumn.get(column.name()))))
                        .findFirst()
                        .map(constraint -> new PendingConstraints(table, requireNonNull(constraint.validation())))
                        .orElse(null);
    }

    boolean areValidatedIn(Schema schema) {
        Table current = schema.findTable(table.keyspace(), table.name());
        return current != null
                && table.getConstraints(validation).stream()
                        .allMatch(constraint -> current.constraints().contains(constraint.withValidation(null)));
    }
}

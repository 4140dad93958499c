package io.rondo.cql.request;

import io.rondo.cql.schema.FormerColumn;
import io.rondo.cql.schema.FormerColumn.RenamedField;
import io.rondo.cql.schema.SchemaHistory;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.Identifiers;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.UserType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The changes of a statement's variables after which the old encoding is still valid, but can lack a part of the application's value.
 *
 * <p>Each former type counts separately, so that an ID does not return with an earlier definition. Node.js may have paired it with other types since.
 *
 * @param widenings describes the widened types; empty if there are none
 */
record EncoderChanges(List<RenamedField> renamedFields, String widenings) {
    /** {@code nameFilter} matches the columns that the statement may name. */
    static EncoderChanges findChanges(PlannedStatement planned, SchemaHistory history, Predicate<String> nameFilter) {
        List<RenamedField> fields = new ArrayList<>();
        List<String> widenings = new ArrayList<>();
        for (Table table : planned.getTables()) {
            history.findCompatibleChanges(table)
                    .filter(former -> nameFilter.test(former.column().name()))
                    .forEach(former -> {
                        former.findRenamedFields(table)
                                .filter(field -> containsType(
                                        planned.getVariables(),
                                        type -> type instanceof UserType user
                                                && user.name().equals(field.typeName())))
                                .forEach(fields::add);
                        List<ColumnSpec> variables = findPossibleVariables(planned, table, former);
                        former.findWidenedTypes(table)
                                .filter(type -> containsType(variables, type::equals))
                                .forEach(type -> widenings.add(
                                        Identifiers.quoteString(former.column().name()) + type));
                    });
        }
        return new EncoderChanges(fields, widenings.stream().sorted().collect(Collectors.joining(",")));
    }

    /** Empty if no field was renamed. */
    String describeRenames() {
        return renamedFields.stream()
                .map(field -> Identifiers.quoteString(field.typeName())
                        + field.index()
                        + Identifiers.quoteString(field.name()))
                .sorted()
                .collect(Collectors.joining(","));
    }

    /** The variables that are not named after another column than {@code former}. */
    private static List<ColumnSpec> findPossibleVariables(PlannedStatement planned, Table table, FormerColumn former) {
        return planned.getVariables().stream()
                .filter(variable ->
                        variable.name().equals(former.column().name()) || table.findColumn(variable.name()) == null)
                .toList();
    }

    private static boolean containsType(List<ColumnSpec> variables, Predicate<DataType> filter) {
        return variables.stream().anyMatch(variable -> variable.type().contains(filter));
    }
}

package io.rondo.cql.ddl;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.CompiledRule;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.Index;
import io.rondo.cql.schema.Keyspace;
import io.rondo.cql.schema.Table;
import io.rondo.cql.schema.TypeResolver;
import io.rondo.cql.syntax.CheckRule;
import io.rondo.cql.syntax.DataStatement.Ordering;
import io.rondo.cql.syntax.SchemaStatement.Alteration;
import io.rondo.cql.syntax.SchemaStatement.CreateTable;
import io.rondo.cql.syntax.SchemaStatement.Definition;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NanValues;
import io.rondo.cql.type.NativeType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds and alters the definition of a table. */
final class TableEditor {
    private static final int MAX_COLUMN_COUNT = 1024;

    private TableEditor() {}

    static Table create(CreateTable statement, Keyspace keyspace, int id, Collection<String> warnings) {
        checkKey(statement);
        List<Column> columns = new ArrayList<>();
        for (Definition definition : statement.columns()) {
            columns.add(createColumn(definition, columns.size(), keyspace, statement));
        }
        Table table = new Table(keyspace.name(), statement.table().name(), id, columns, columns.size(), 0, "");
        return validate(Options.applyTableOptions(
                addConstraints(table, statement.columns(), null), statement.options(), warnings));
    }

    /** @param validation marks the new constraints that stored rows may violate */
    static Table alter(
            Table table,
            Alteration alteration,
            Keyspace keyspace,
            Constraint.Validation validation,
            Collection<String> warnings) {
        return validate(
                switch (alteration) {
                    case Alteration.Add add -> addColumns(table, add, keyspace, validation);
                    case Alteration.SetCheck check ->
                        check.isConditional() && table.findColumn(check.column()) == null
                                ? table
                                : ConstraintEditor.setRules(
                                        table, table.getColumn(check.column()), check.rules(), validation);
                    case Alteration.Drop drop -> dropColumns(table, drop);
                    case Alteration.Rename rename -> renameColumns(table, rename);
                    case Alteration.SetOptions change -> Options.applyTableOptions(table, change.options(), warnings);
                });
    }

    private static void checkKey(CreateTable statement) {
        checkColumnCount(statement.columns().size());
        Set<String> defined = statement.columns().stream().map(Definition::name).collect(Collectors.toSet());
        Set<String> seen = new HashSet<>();
        for (String name : Stream.concat(statement.partitionKey().stream(), statement.clusteringKey().stream())
                .toList()) {
            if (!defined.contains(name)) {
                throw CqlException.invalid("Unknown column '" + name + "' referenced in PRIMARY KEY");
            }
            if (!seen.add(name)) {
                throw CqlException.invalid("Duplicate column '" + name + "' in PRIMARY KEY");
            }
        }
        List<String> ordered =
                statement.clusteringOrder().stream().map(Ordering::column).toList();
        if (!ordered.equals(
                statement.clusteringKey().stream().limit(ordered.size()).toList())) {
            throw CqlException.invalid("CLUSTERING ORDER names " + ordered
                    + ", which is not a prefix of the clustering key " + statement.clusteringKey());
        }
    }

    private static Column createColumn(Definition definition, int id, Keyspace keyspace, CreateTable statement) {
        String name = definition.name();
        int partitionIndex = statement.partitionKey().indexOf(name);
        int clusteringIndex = statement.clusteringKey().indexOf(name);
        if (partitionIndex < 0 && clusteringIndex < 0) {
            return createValueColumn(definition, id, keyspace);
        }
        if (definition.isStatic()) {
            throw CqlException.invalid("Static column '" + name + "' cannot be part of the PRIMARY KEY");
        }
        DataType type = TypeResolver.resolve(definition.type(), keyspace);
        return partitionIndex >= 0
                ? new Column(name, id, type, Column.Kind.PARTITION_KEY, partitionIndex, false)
                : new Column(
                        name,
                        id,
                        type,
                        Column.Kind.CLUSTERING,
                        clusteringIndex,
                        statement.clusteringOrder().contains(new Ordering(name, true)),
                        NanValues.mayContainNan(type));
    }

    private static Column createValueColumn(Definition definition, int id, Keyspace keyspace) {
        Column.Kind kind = definition.isStatic() ? Column.Kind.STATIC : Column.Kind.REGULAR;
        return new Column(definition.name(), id, TypeResolver.resolve(definition.type(), keyspace), kind, -1, false);
    }

    private static Table addColumns(
            Table table, Alteration.Add add, Keyspace keyspace, Constraint.Validation validation) {
        List<Column> columns = new ArrayList<>(table.columns());
        int id = table.nextColumnId();
        List<Definition> definitions = add.definitions().stream()
                .filter(definition -> !add.isConditional() || table.findColumn(definition.name()) == null)
                .toList();
        for (Definition definition : definitions) {
            columns.add(createValueColumn(definition, id++, keyspace));
        }
        return addConstraints(table.withColumns(columns), definitions, validation);
    }

    /** A new column is null in every stored row, which only NOT NULL forbids. */
    private static Table addConstraints(
            Table table, List<Definition> newColumns, Constraint.@Nullable Validation validation) {
        Table constrained = validate(table);
        for (Definition definition : newColumns) {
            List<CheckRule> rules = definition.rules();
            if (!rules.isEmpty()) {
                constrained = ConstraintEditor.setRules(
                        constrained,
                        table.getColumn(definition.name()),
                        rules,
                        rules.contains(CheckRule.NOT_NULL) ? validation : null);
            }
        }
        return constrained;
    }

    private static Table dropColumns(Table table, Alteration.Drop drop) {
        List<Column> columns = new ArrayList<>(table.columns());
        for (String name : drop.names()) {
            if (!drop.isConditional() || table.findColumn(name) != null) {
                Column column = table.getColumn(name);
                if (column.isPrimaryKey()) {
                    throw CqlException.invalid("Cannot drop PRIMARY KEY column " + name);
                }
                Index index = table.findIndex(column);
                if (index != null) {
                    throw CqlException.invalid("Cannot drop column " + name + " before its index " + index.name());
                }
                columns.remove(column);
            }
        }
        return table.withColumns(columns);
    }

    private static Table renameColumns(Table table, Alteration.Rename rename) {
        List<Column> columns = new ArrayList<>(table.columns());
        rename.newNames().forEach((name, newName) -> {
            if (!rename.isConditional() || table.findColumn(name) != null) {
                Column column = table.getColumn(name);
                if (!column.isPrimaryKey()) {
                    throw CqlException.invalid("Cannot rename column " + name + ", which is not in the PRIMARY KEY");
                }
                columns.set(
                        columns.indexOf(column),
                        new Column(
                                newName,
                                column.id(),
                                column.type(),
                                column.kind(),
                                column.position(),
                                column.isDescending(),
                                column.hasCanonicalNan()));
            }
        });
        return table.withColumns(columns);
    }

    static Table validate(Table table) {
        checkColumnCount(table.columns().size());
        Set<String> names = new HashSet<>();
        for (Column column : table.columns()) {
            if (!names.add(column.name())) {
                throw CqlException.invalid("Duplicate column '" + column.name() + "' in table " + table);
            }
            validateColumn(column);
        }
        if (!table.getColumns(Column.Kind.STATIC).isEmpty()
                && table.getClusteringKey().isEmpty()) {
            throw CqlException.invalid(
                    "Static columns need at least one clustering column, and table " + table + " has none");
        }
        if (table.columns().stream().anyMatch(column -> column.type() == NativeType.COUNTER)) {
            if (!table.columns().stream()
                    .allMatch(column -> column.isPrimaryKey() || column.type() == NativeType.COUNTER)) {
                throw CqlException.invalid("Cannot mix counter and non counter columns in table " + table);
            }
            if (table.defaultTtlSeconds() > 0) {
                throw CqlException.invalid("Cannot set default_time_to_live on counter table " + table);
            }
        }
        CompiledRule.compileRules(table);
        return table;
    }

    private static void validateColumn(Column column) {
        DataType type = column.type();
        TypeResolver.checkSize(type);
        if (column.isPrimaryKey() && type.isMultiCell()) {
            throw CqlException.invalid(
                    "PRIMARY KEY column '" + column.name() + "' needs a frozen type, but has type " + type);
        }
        if (column.isPrimaryKey() && (type == NativeType.COUNTER || TypeResolver.containsDuration(type))) {
            throw CqlException.invalid("PRIMARY KEY column '" + column.name() + "' cannot have type " + type);
        }
        if (type.getSubtypes().stream().anyMatch(DataType::isMultiCell)) {
            throw CqlException.invalid("Column '" + column.name() + "' needs frozen<" + type
                    + ">, because a field of that type is a non-frozen collection");
        }
    }

    private static void checkColumnCount(int columnCount) {
        if (columnCount > MAX_COLUMN_COUNT) {
            throw CqlException.invalid(
                    "The table would have " + columnCount + " columns; the limit is " + MAX_COLUMN_COUNT);
        }
    }
}

package io.rondo.cql.interpreter;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A generated write, batch or transaction. The {@code toString} of it and of its parts is CQL.
 *
 * @param outputs the SELECT of a transaction, or the RETURNING clause of a single write
 * @param condition that of a transaction, or null
 * @param otherStatements the ELSE branch
 */
record Request(
        Form form,
        List<Let> lets,
        List<Expression> outputs,
        Expression condition,
        List<Statement> statements,
        List<Statement> otherStatements) {
    enum Form {
        SINGLE,
        BATCH,
        TRANSACTION
    }

    enum Verb {
        INSERT,
        UPDATE,
        DELETE_CELLS,
        DELETE_ROWS
    }

    record Table(String name, boolean isDescending, boolean hasFeed, boolean hasIndex, boolean isIndexUnique) {
        List<String> listDefinitions() {
            List<String> definitions = new ArrayList<>();
            definitions.add(
                    "CREATE TABLE %s (%s, PRIMARY KEY (partition, position)) WITH CLUSTERING ORDER BY (position %s) AND cdc = %s"
                            .formatted(
                                    name,
                                    joinParts(
                                            Stream.of(Column.values())
                                                    .map(Column::formatDefinition)
                                                    .toList(),
                                            ", "),
                                    isDescending ? "DESC" : "ASC",
                                    hasFeed));
            if (hasIndex) {
                definitions.add("CREATE %s INDEX ON %s (indexed)".formatted(isIndexUnique ? "UNIQUE" : "", name));
            }
            return definitions;
        }
    }

    /** @param operator relates the clustering column to {@code positions}; without those, the clause names no clustered row */
    record Where(Table table, int partition, String operator, List<Expression> positions) {
        boolean namesRows() {
            return !positions.isEmpty() && (operator.equals("=") || operator.equals("IN"));
        }

        @Override
        public String toString() {
            String values = operator.equals("IN") ? "(" + joinParts(positions, ", ") + ")" : joinParts(positions, "");
            return "WHERE partition = " + partition
                    + (positions.isEmpty() ? "" : " AND position " + operator + " " + values);
        }
    }

    /** Unless {@code where} names a row, it takes the lowest or the highest one. */
    record Let(String name, Where where, boolean takesHighest) {
        @Override
        public String toString() {
            String limit =
                    where.namesRows() ? "" : " ORDER BY position " + (takesHighest ? "DESC" : "ASC") + " LIMIT 1";
            return "LET %s = (SELECT * FROM %s %s%s);".formatted(name, where.table.name, where, limit);
        }
    }

    /**
     * @param key null for a scalar, and to append to a list
     * @param value null deletes
     */
    record Assignment(Column column, Expression key, Expression value) {
        String formatTarget() {
            return column + (key == null ? "" : "[" + key + "]");
        }

        @Override
        public String toString() {
            return formatTarget() + " = "
                    + (column.isCollection() && key == null ? column + " + [" + value + "]" : value);
        }
    }

    /**
     * @param ttl may be null
     * @param condition may be null
     * @param expectsRow true for IF EXISTS, false for IF NOT EXISTS, and otherwise null
     */
    record Statement(
            Verb verb,
            Where where,
            List<Assignment> assignments,
            Expression ttl,
            Expression condition,
            Boolean expectsRow) {
        boolean isConditional() {
            return condition != null || expectsRow != null;
        }

        @Override
        public String toString() {
            String table = where.table.name;
            String using = ttl == null ? "" : " USING TTL " + ttl;
            String test = condition != null
                    ? " IF " + condition
                    : expectsRow == null ? "" : expectsRow ? " IF EXISTS" : " IF NOT EXISTS";
            String targets =
                    joinParts(assignments.stream().map(Assignment::formatTarget).toList(), ", ");
            return switch (verb) {
                case INSERT ->
                    "INSERT INTO %s (partition, %s%s) VALUES (%d, %s)%s%s"
                            .formatted(
                                    table,
                                    where.namesRows() ? "position, " : "",
                                    targets,
                                    where.partition,
                                    joinParts(
                                            Stream.concat(
                                                            where.positions.stream(),
                                                            assignments.stream().map(Assignment::value))
                                                    .toList(),
                                            ", "),
                                    test,
                                    using);
                case UPDATE ->
                    "UPDATE %s%s SET %s %s%s".formatted(table, using, joinParts(assignments, ", "), where, test);
                case DELETE_CELLS, DELETE_ROWS -> "DELETE %s FROM %s %s%s".formatted(targets, table, where, test);
            };
        }
    }

    boolean isConditional() {
        return condition != null || statements.stream().anyMatch(Statement::isConditional);
    }

    @Override
    public String toString() {
        String body = joinParts(statements, ";\n");
        return switch (form) {
            case SINGLE -> body + (outputs.isEmpty() ? "" : " RETURNING " + joinParts(outputs, ", "));
            case BATCH -> "BEGIN BATCH\n" + body + ";\nAPPLY BATCH";
            case TRANSACTION ->
                "BEGIN TRANSACTION\n%s\n%s%s\nCOMMIT TRANSACTION"
                        .formatted(
                                joinParts(lets, "\n"),
                                outputs.isEmpty() ? "" : "SELECT " + joinParts(outputs, ", ") + ";\n",
                                condition == null
                                        ? body + ";"
                                        : "IF " + condition + " THEN\n" + body + ";\n"
                                                + (otherStatements.isEmpty()
                                                        ? ""
                                                        : "ELSE\n" + joinParts(otherStatements, ";\n") + ";\n")
                                                + "END IF");
        };
    }

    static String joinParts(List<?> parts, String separator) {
        return parts.stream().map(String::valueOf).collect(Collectors.joining(separator));
    }
}

package io.rondo.cql.differential;

import io.rondo.cql.differential.TableSample.ColumnSample;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates writes. It avoids what Rondo deliberately does otherwise, such as two writes to one row in a batch. */
final class WriteGenerator {
    private final TableSample table;
    private final Chooser chooser;
    private final ClauseGenerator clauses;

    /** Whether the current candidate removes list elements, or addresses them by index. */
    private boolean readsList;

    WriteGenerator(TableSample table, Chooser chooser) {
        this.table = table;
        this.chooser = chooser;
        this.clauses = new ClauseGenerator(table, chooser);
    }

    String generate() {
        while (true) {
            readsList = false;
            String cql = generateCandidate();
            // In a conditional request, Cassandra takes the lists of a row that no condition tests to be empty.
            boolean mayReadUntestedRow = cql.startsWith("BEGIN") ? cql.contains(" IF ") : cql.matches(".* IF s\\d.*");
            if (!readsList || !mayReadUntestedRow) {
                return cql;
            }
        }
    }

    private String generateCandidate() {
        if (chooser.isChosen(10)
                && !table.hasCounters()
                && !table.clusteringKey().isEmpty()) {
            return generateBatch();
        }
        List<ColumnSample> columns = chooser.pickDistinct(table.values(), chooser.pickCount(1, 3));
        boolean isConditional = chooser.isChosen(table.hasCounters() ? 3 : 35);
        boolean omitsClustering = columns.stream().allMatch(ColumnSample::isStatic) && chooser.isChosen(80);
        List<ColumnSample> key = omitsClustering ? table.partitionKey() : table.getPrimaryKey();
        int choice = chooser.pickCount(1, 100);
        if (choice <= (table.hasCounters() ? 2 : 42)) {
            return generateInsert(
                    key, key.stream().map(clauses::generateKeyValue).toList(), columns, isConditional);
        }
        // Cassandra repeats an append to a static column for each row that IN selects.
        boolean writesStatic = columns.stream().anyMatch(ColumnSample::isStatic);
        List<String> relations =
                clauses.generateEqualities(key, writesStatic && !omitsClustering ? 0 : isConditional ? 2 : 8);
        // In Cassandra, a counter that has been deleted cannot be used again.
        if (choice <= 85 || table.hasCounters()) {
            return generateUpdate(columns, clauses.joinWhere(relations))
                    + generateCondition(isConditional, omitsClustering);
        }
        if (choice <= 95) {
            String targets = choice <= 91
                    ? columns.stream()
                            .map(this::generateTarget)
                            .map(ClauseGenerator.Part::text)
                            .collect(Collectors.joining(", ", "", " "))
                    : "";
            return "DELETE " + targets + "FROM " + table.name() + clauses.joinWhere(relations)
                    + generateCondition(isConditional, omitsClustering);
        }
        relations = clauses.generateEqualities(table.partitionKey(), 5);
        relations.addAll(clauses.generateSlice());
        return "DELETE FROM " + table.name() + clauses.joinWhere(relations)
                + generateCondition(chooser.isChosen(10), true);
    }

    /** Writes distinct rows of one partition. */
    private String generateBatch() {
        List<String> partition =
                table.partitionKey().stream().map(clauses::generateKeyValue).toList();
        Set<List<String>> keys = new LinkedHashSet<>();
        for (int count = chooser.pickCount(1, 3); count > 0; count--) {
            keys.add(Stream.concat(
                            partition.stream(), table.clusteringKey().stream().map(clauses::generateKeyValue))
                    .toList());
        }
        boolean hasConditions = chooser.isChosen(65);
        StringJoiner batch = new StringJoiner(
                "; ", chooser.isChosen(30) ? "BEGIN UNLOGGED BATCH " : "BEGIN BATCH ", "; APPLY BATCH");
        List<ColumnSample> regular =
                table.values().stream().filter(column -> !column.isStatic()).toList();
        List<ColumnSample> primaryKey = table.getPrimaryKey();
        // Distinct literals of a composite type can denote one value.
        boolean mayCollide = table.clusteringKey().stream()
                .anyMatch(column -> !column.type().parts().isEmpty());
        for (List<String> key : mayCollide ? List.of(keys.iterator().next()) : keys) {
            List<ColumnSample> columns = chooser.pickDistinct(regular, 2);
            boolean isConditional = hasConditions && chooser.isChosen(70);
            String where = IntStream.range(0, key.size())
                    .mapToObj(index -> primaryKey.get(index).name() + " = " + key.get(index))
                    .collect(Collectors.joining(" AND ", " WHERE ", ""));
            batch.add(
                    chooser.isChosen(30)
                            ? generateInsert(primaryKey, key, columns, isConditional)
                            : (chooser.isChosen(80)
                                            ? generateUpdate(columns, where)
                                            : "DELETE FROM " + table.name() + where)
                                    + generateCondition(isConditional, false));
        }
        return batch.toString();
    }

    private String generateInsert(
            List<ColumnSample> key, List<String> keyValues, List<ColumnSample> columns, boolean isConditional) {
        Stream<String> values = Stream.concat(
                keyValues.stream(), columns.stream().map(column -> clauses.generateNullableValue(column.type())));
        return "INSERT INTO %s (%s, %s) VALUES (%s)%s%s"
                .formatted(
                        table.name(),
                        TableSample.joinNames(key),
                        TableSample.joinNames(columns),
                        values.collect(Collectors.joining(", ")),
                        isConditional ? " IF NOT EXISTS" : "",
                        generateTtl());
    }

    private String generateUpdate(List<ColumnSample> columns, String where) {
        return "UPDATE " + table.name() + generateTtl() + " SET "
                + columns.stream().map(this::generateAssignment).collect(Collectors.joining(", ")) + where;
    }

    private String generateAssignment(ColumnSample column) {
        TypeSample type = column.type();
        String name = column.name();
        if (table.hasCounters() || (type.isCollection() && chooser.isChosen(type.isMultiCell() ? 55 : 3))) {
            if (type.kind() == TypeSample.Kind.LIST && chooser.isChosen(25)) {
                return name + " = " + clauses.generateValue(type) + " + " + name;
            }
            if (chooser.isChosen(65)) {
                return name + " = " + name + " + " + clauses.generateValue(type);
            }
            readsList |= type.kind() == TypeSample.Kind.LIST;
            return name + " = " + name + " - "
                    + (type.kind() == TypeSample.Kind.MAP
                            ? GeneratedStatement.markValue(
                                    "{" + chooser.pick(type.parts().getFirst().literals()) + "}")
                            : clauses.generateValue(type));
        }
        ClauseGenerator.Part target = generateTarget(column);
        return target.text() + " = " + clauses.generateNullableValue(target.type());
    }

    private ClauseGenerator.Part generateTarget(ColumnSample column) {
        boolean isPart = chooser.isChosen(column.type().isMultiCell() ? 45 : 3);
        readsList |= isPart && column.type().kind() == TypeSample.Kind.LIST;
        return isPart ? clauses.generatePart(column) : new ClauseGenerator.Part(column.name(), column.type());
    }

    private String generateCondition(boolean isConditional, boolean prefersStatic) {
        if (!isConditional) {
            return "";
        }
        List<ColumnSample> candidates = table.values().stream()
                .filter(column -> column.isStatic() || !prefersStatic)
                .toList();
        if (candidates.isEmpty() || chooser.isChosen(25)) {
            return " IF EXISTS";
        }
        return chooser.pickDistinct(candidates, chooser.isChosen(75) ? 1 : 2).stream()
                .map(column -> clauses.generateRelation(column, true))
                .collect(Collectors.joining(" AND ", " IF ", ""));
    }

    /** Nothing expires during a run, since the two servers would not agree on the instant. */
    private String generateTtl() {
        return chooser.isChosen(5)
                ? " USING TTL " + GeneratedStatement.markValue(chooser.pick(List.of("0", "86400", "86400", "-1")))
                : "";
    }
}

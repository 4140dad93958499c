package io.rondo.cql.differential;

import io.rondo.cql.differential.TableSample.ColumnSample;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Generates SELECT statements whose results do not depend on time. */
final class SelectGenerator {
    private static final List<String> CAST_TARGETS =
            List.of("text", "int", "bigint", "double", "decimal", "varint", "date", "timestamp");
    private static final List<String> TOKENS =
            List.of("0", "-9223372036854775808", "4000000000000000000", "-4000000000000000000");

    private final TableSample table;
    private final Chooser chooser;
    private final ClauseGenerator clauses;

    SelectGenerator(TableSample table, Chooser chooser) {
        this.table = table;
        this.chooser = chooser;
        this.clauses = new ClauseGenerator(table, chooser);
    }

    String generate() {
        boolean isScan = chooser.isChosen(25);
        List<String> relations = isScan ? generateTokenBounds() : clauses.generateEqualities(table.partitionKey(), 15);
        if (chooser.isChosen(5)) {
            List<ColumnSample> columns = new ArrayList<>(table.partitionKey());
            table.values().stream()
                    .filter(column -> column.isStatic() && chooser.isChosen(50))
                    .forEach(columns::add);
            return "SELECT DISTINCT " + TableSample.joinNames(columns) + " FROM " + table.name()
                    + clauses.joinWhere(relations) + generateLimit(" LIMIT ", 20);
        }
        if (!isScan || chooser.isChosen(15)) {
            relations.addAll(clauses.generateSlice());
        }
        boolean isFiltered = chooser.isChosen(20);
        if (isFiltered) {
            relations.add(clauses.generateRelation(
                    chooser.pick(chooser.isChosen(70) ? table.values() : table.getColumns()), false));
        }
        boolean isAggregate = chooser.isChosen(15);
        boolean isGrouped = chooser.isChosen(isAggregate ? 50 : 3);
        List<ColumnSample> primaryKey = table.getPrimaryKey();
        String ordering = isAggregate || isGrouped ? "" : generateOrdering(isScan);
        // With JSON, Cassandra breaks the ties of an ordering across partitions differently than without.
        return "SELECT " + (chooser.isChosen(10) && ordering.isEmpty() ? "JSON " : "") + generateSelectors(isAggregate)
                + " FROM "
                + table.name()
                + clauses.joinWhere(relations)
                + (isGrouped
                        ? " GROUP BY "
                                + TableSample.joinNames(primaryKey.subList(0, chooser.pickCount(1, primaryKey.size())))
                        : "")
                + ordering
                + generateLimit(" PER PARTITION LIMIT ", 10)
                + generateLimit(" LIMIT ", 20)
                + (chooser.isChosen(isFiltered || isScan ? 90 : 5) ? " ALLOW FILTERING" : "");
    }

    private List<String> generateTokenBounds() {
        List<String> relations = new ArrayList<>();
        for (String operator : chooser.pickDistinct(List.of(">", "<="), chooser.pickCount(0, 2))) {
            String bound = chooser.isChosen(50)
                    ? GeneratedStatement.markValue(chooser.pick(TOKENS))
                    : table.partitionKey().stream()
                            .map(clauses::generateKeyValue)
                            .collect(Collectors.joining(", ", "token(", ")"));
            relations.add("token(" + TableSample.joinNames(table.partitionKey()) + ") " + operator + " " + bound);
        }
        return relations;
    }

    private String generateSelectors(boolean isAggregate) {
        if (!isAggregate && chooser.isChosen(55)) {
            return "*";
        }
        return chooser.pickDistinct(table.getColumns(), chooser.pickCount(1, 3)).stream()
                .map(column -> (isAggregate ? generateAggregate(column) : generateSelector(column))
                        + (chooser.isChosen(5) ? " AS x" + column.name() : ""))
                .collect(Collectors.joining(", "));
    }

    private String generateAggregate(ColumnSample column) {
        List<String> forms =
                new ArrayList<>(List.of("count(*)", "count(1)", "count(2)", "count(%s)", "min(%s)", "max(%s)", "%s"));
        if (column.type().kind() == TypeSample.Kind.NUMBER) {
            // Cassandra rounds the mean of decimals after each row.
            forms.addAll(List.of("sum(%s)", column.type().name().equals("decimal") ? "sum(%s)" : "avg(%s)"));
        }
        return chooser.pick(forms).replace("%s", column.name());
    }

    private String generateSelector(ColumnSample column) {
        if (chooser.isChosen(55)) {
            return column.name();
        }
        TypeSample type = column.type();
        List<String> forms =
                new ArrayList<>(List.of("toJson(%s)", "token(" + TableSample.joinNames(table.partitionKey()) + ")"));
        switch (type.kind()) {
            case NUMBER ->
                forms.addAll(List.of(
                        "%s + %s",
                        type.name().equals("decimal") ? "%s * %s" : "%s * 2",
                        "-%s",
                        "%s / 0",
                        "%s % %s",
                        "(%s + %s) * %s",
                        "%s - 1.5",
                        "CAST(%s AS " + chooser.pick(CAST_TARGETS) + ")"));
            case SCALAR ->
                forms.addAll(List.of(
                        "CAST(%s AS " + chooser.pick(CAST_TARGETS) + ")", "to_unix_timestamp(%s)", "toDate(%s)"));
            case SET, MAP -> {
                String key = chooser.pick(type.parts().getFirst().literals());
                forms.addAll(List.of("%s[" + key + "]", "%s[" + key + " ..]", "collection_count(%s)", "map_keys(%s)"));
            }
            case USER -> forms.addAll(List.of("%s.f0", "%s.f1"));
            default -> {}
        }
        return chooser.pick(forms).replace("%s", column.name());
    }

    private String generateOrdering(boolean isScan) {
        if (table.clusteringKey().isEmpty() || !chooser.isChosen(isScan ? 2 : 30)) {
            return "";
        }
        return table
                .clusteringKey()
                .subList(0, chooser.isChosen(75) ? 1 : table.clusteringKey().size())
                .stream()
                .map(column -> column.name() + (chooser.isChosen(50) ? " DESC" : " ASC"))
                .collect(Collectors.joining(", ", " ORDER BY ", ""));
    }

    private String generateLimit(String clause, int percent) {
        return chooser.isChosen(percent)
                ? clause + GeneratedStatement.markValue("" + (chooser.isChosen(3) ? 0 : chooser.pickCount(1, 4)))
                : "";
    }
}

package io.rondo.cql.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A generated table. */
record TableSample(
        String name,
        List<ColumnSample> partitionKey,
        List<ColumnSample> clusteringKey,
        List<ColumnSample> values,
        String definition) {
    static final int PARTITION_VALUE_COUNT = 2;

    record ColumnSample(String name, TypeSample type, boolean isStatic) {}

    static TableSample generate(String name, Chooser chooser) {
        List<ColumnSample> partitionKey =
                generateColumns("p", chooser.isChosen(70) ? 1 : 2, false, () -> TypeSample.generateFrozen(chooser, 1));
        List<ColumnSample> clusteringKey =
                generateColumns("c", chooser.pickCount(0, 3), false, () -> TypeSample.generateFrozen(chooser, 1));
        boolean hasCounters = chooser.isChosen(6);
        Supplier<TypeSample> valueType = () -> hasCounters ? TypeSample.COUNTER : TypeSample.generateRegular(chooser);
        List<ColumnSample> values = new ArrayList<>(generateColumns("v", chooser.pickCount(1, 4), false, valueType));
        if (!clusteringKey.isEmpty()) {
            values.addAll(generateColumns("s", chooser.pickCount(0, 2), true, valueType));
        }
        String columns = Stream.of(partitionKey, clusteringKey, values)
                .flatMap(List::stream)
                .map(column -> column.name() + " " + column.type().name() + (column.isStatic() ? " STATIC" : ""))
                .collect(Collectors.joining(", "));
        String key =
                "(" + joinNames(partitionKey) + ")" + (clusteringKey.isEmpty() ? "" : ", " + joinNames(clusteringKey));
        // Cassandra mishandles bound values of sets and maps in descending order.
        String order = clusteringKey.stream()
                .map(column -> column.name()
                        + (chooser.isChosen(35) && !column.type().name().matches(".*(set|map)<.*") ? " DESC" : " ASC"))
                .collect(Collectors.joining(", ", " WITH CLUSTERING ORDER BY (", ")"));
        String definition = "CREATE TABLE %s (%s, PRIMARY KEY (%s))%s"
                .formatted(name, columns, key, clusteringKey.isEmpty() ? "" : order);
        return new TableSample(name, partitionKey, clusteringKey, values, definition);
    }

    static String joinNames(List<ColumnSample> columns) {
        return columns.stream().map(ColumnSample::name).collect(Collectors.joining(", "));
    }

    List<ColumnSample> getPrimaryKey() {
        return Stream.concat(partitionKey.stream(), clusteringKey.stream()).toList();
    }

    List<ColumnSample> getColumns() {
        return Stream.concat(getPrimaryKey().stream(), values.stream()).toList();
    }

    /** Writes use only the first {@link #PARTITION_VALUE_COUNT} literals of each partition key column. */
    GeneratedStatement createReadOfAllPartitions() {
        return new GeneratedStatement(partitionKey.stream()
                .map(column -> column.name() + " IN ("
                        + String.join(", ", column.type().literals().subList(0, PARTITION_VALUE_COUNT)) + ")")
                .collect(Collectors.joining(" AND ", "SELECT * FROM " + name + " WHERE ", "")));
    }

    boolean hasCounters() {
        return values.getFirst().type().equals(TypeSample.COUNTER);
    }

    private static List<ColumnSample> generateColumns(
            String prefix, int count, boolean isStatic, Supplier<TypeSample> type) {
        return IntStream.range(0, count)
                .mapToObj(index -> new ColumnSample(prefix + index, type.get(), isStatic))
                .toList();
    }
}

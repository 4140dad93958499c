package io.rondo.cql.schema;

import io.rondo.cql.type.DataType;
import io.rondo.cql.type.UserType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Lists the definitions that some tables may have had. Those that the {@link KeyHistory} lacks are reconstructed from the {@link
 * SchemaHistory}. That lacks added columns and the boundaries of changes, so these are only candidates, for which a stored fingerprint is the test.
 */
public final class FormerSchemas {
    private static final int MAX_CANDIDATE_COUNT = 32;

    private final Map<List<String>, UserType> types = new HashMap<>();
    private final Map<List<String>, List<Column>> columnsByTable = new HashMap<>();
    private final Set<List<String>> droppedTables = new HashSet<>();
    private final Set<Schema> candidates = new LinkedHashSet<>();

    /** Candidates in which one table lacks its last key columns, which a recreation may have added. */
    private final Set<Schema> shortKeyCandidates = new LinkedHashSet<>();

    private FormerSchemas(Schema current, Set<List<String>> tableNames) {
        current.keyspaces()
                .values()
                .forEach(keyspace -> keyspace.types().values().forEach(this::addTypes));
        current.getTables()
                .filter(table -> tableNames.contains(List.of(table.keyspace(), table.name())))
                .forEach(table ->
                        columnsByTable.put(List.of(table.keyspace(), table.name()), new ArrayList<>(table.columns())));
    }

    /** The candidates for {@code tableNames}, each a keyspace and a table, from the definitions of {@code current} backwards. */
    public static List<Schema> findCandidates(Schema current, Set<List<String>> tableNames) {
        FormerSchemas schemas = new FormerSchemas(current, tableNames);
        List<FormerColumn> history = current.history().formerColumns().stream()
                .filter(former -> tableNames.contains(getTableName(former)))
                .toList();
        history.stream()
                .filter(FormerSchemas::isFirstColumn)
                .map(FormerSchemas::getTableName)
                .forEach(schemas.droppedTables::add);
        schemas.addCandidate(schemas.columnsByTable);
        Set<Schema> allCandidates = new LinkedHashSet<>(schemas.candidates);
        allCandidates.addAll(findRecordedSchemas(current, tableNames));
        for (int index = history.size() - 1; index >= 0; index--) {
            schemas.restoreColumn(history.get(index));
            if (isFirstColumn(history.get(index)) && schemas.candidates.size() < MAX_CANDIDATE_COUNT) {
                schemas.addDroppedTable(history.subList(index, history.size()));
            }
        }
        schemas.addCandidate(schemas.columnsByTable);
        allCandidates.addAll(schemas.candidates);
        allCandidates.addAll(schemas.shortKeyCandidates);
        return List.copyOf(allCandidates);
    }

    /** The definitions before each recorded change of one of {@code tableNames}, newest first. */
    private static Set<Schema> findRecordedSchemas(Schema current, Set<List<String>> tableNames) {
        FormerSchemas schemas = new FormerSchemas(current, tableNames);
        for (Table table : current.keyHistory().formerTables().reversed()) {
            List<String> tableName = List.of(table.keyspace(), table.name());
            if (tableNames.contains(tableName)) {
                schemas.columnsByTable.put(tableName, table.columns());
                table.columns().forEach(column -> schemas.addTypes(column.type()));
                schemas.addCandidate(schemas.columnsByTable);
            }
        }
        return schemas.candidates;
    }

    private void restoreColumn(FormerColumn former) {
        Column restored = former.column();
        List<Column> columns = columnsByTable.computeIfAbsent(getTableName(former), _ -> new ArrayList<>());
        List<Column> replaced = columns.stream()
                .filter(column -> column.name().equals(restored.name())
                        || (column.isPrimaryKey()
                                && column.kind() == restored.kind()
                                && column.position() == restored.position()))
                .toList();
        if (candidates.size() < MAX_CANDIDATE_COUNT / 2
                && replaced.stream()
                        .anyMatch(column -> !column.name().equals(restored.name())
                                || !column.type().equals(restored.type()))) {
            addCandidate(columnsByTable);
        }
        columns.removeAll(replaced);
        columns.add(restored);
        addTypes(restored.type());
    }

    private void addTypes(DataType type) {
        if (type instanceof UserType userType) {
            types.put(List.of(userType.keyspace(), userType.name()), userType);
        }
        type.getSubtypes().forEach(this::addTypes);
    }

    /** Adds a candidate with the table whose columns start {@code history}. {@code DROP TABLE} records them in their order. */
    private void addDroppedTable(List<FormerColumn> history) {
        List<String> tableName = getTableName(history.getFirst());
        List<Column> columns = new ArrayList<>(List.of(history.getFirst().column()));
        history.stream()
                .skip(1)
                .takeWhile(former -> getTableName(former).equals(tableName) && !isFirstColumn(former))
                .forEach(former -> columns.add(former.column()));
        Map<List<String>, List<Column>> definitions = new HashMap<>(columnsByTable);
        definitions.put(tableName, columns);
        addCandidate(definitions);
    }

    private void addCandidate(Map<List<String>, List<Column>> definitions) {
        List<Table> tables = new ArrayList<>();
        definitions.forEach((name, columns) ->
                tables.add(new Table(name.getFirst(), name.getLast(), tables.size() + 1, columns, 0, 0, "")));
        addIfComplete(tables, candidates);
        for (int index = 0; index < tables.size() && shortKeyCandidates.size() < MAX_CANDIDATE_COUNT; index++) {
            List<Table> changed = new ArrayList<>(tables);
            for (Table shortened : shortenKeys(tables.get(index))) {
                changed.set(index, shortened);
                addIfComplete(changed, shortKeyCandidates);
            }
        }
    }

    private void addIfComplete(List<Table> tables, Set<Schema> target) {
        if (tables.stream().allMatch(FormerSchemas::hasCompleteKey)) {
            target.add(Schema.ofDefinitions(tables, types.values()));
        }
    }

    /** For each key column, {@code table} without it and the later ones of its kind. Empty unless the table may have been recreated. */
    private List<Table> shortenKeys(Table table) {
        if (!droppedTables.contains(List.of(table.keyspace(), table.name()))) {
            return List.of();
        }
        return table.columns().reversed().stream()
                .filter(Column::isPrimaryKey)
                .limit(MAX_CANDIDATE_COUNT)
                .map(first -> table.columns().stream()
                        .filter(column -> column.kind() != first.kind() || column.position() < first.position())
                        .toList())
                .map(columns -> new Table(table.keyspace(), table.name(), table.id(), columns, 0, 0, ""))
                .toList();
    }

    private static boolean hasCompleteKey(Table table) {
        return !table.getPartitionKey().isEmpty()
                && isContiguous(table.getPartitionKey())
                && isContiguous(table.getClusteringKey());
    }

    private static boolean isContiguous(List<Column> key) {
        return IntStream.range(0, key.size()).allMatch(index -> key.get(index).position() == index);
    }

    private static boolean isFirstColumn(FormerColumn former) {
        return former.column().kind() == Column.Kind.PARTITION_KEY
                && former.column().position() == 0;
    }

    private static List<String> getTableName(FormerColumn former) {
        return List.of(former.keyspace(), former.table());
    }
}

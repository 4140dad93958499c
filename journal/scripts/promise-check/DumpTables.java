import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.fasterxml.jackson.databind.ObjectMapper;
import module java.base;

/**
 * Usage: java -cp 'LIB/*' DumpTables.java HOST KEYSPACE OUTPUT_FILE [TABLE]...
 *
 * <p>Writes the rows of the tables as JSON, by default of all that have a feed. Fails if a lookup by an indexed value disagrees with the scan.
 */
final class DumpTables {
    static void main(String[] arguments) throws IOException {
        Map<String, List<Map<String, Long>>> tables = new HashMap<>();
        Queue<String> differences = new ConcurrentLinkedQueue<>();
        try (JavaClient client = new JavaClient(arguments[0], false, false)) {
            Function<String, List<Map<String, Long>>> select = text -> {
                AtomicReference<List<Map<String, Long>>> rows = new AtomicReference<>();
                Recorder.repeatUntil(() -> rows.compareAndSet(null,
                        client.session.execute(SimpleStatement.newInstance("SELECT * FROM " + arguments[1] + "." + text).setTimeout(Duration.ofSeconds(20))).map(JavaClient::convertRow).all()));
                return rows.get();
            };
            (arguments.length > 3 ? List.of(arguments).subList(3, arguments.length) : Operation.FEED_TABLES).forEach(table -> tables.put(table, select.apply(table)));
            Map.of("item", "inventory", "kind", "inventory", "name", "profiles").forEach((column, table) -> Recorder.runTasks(
                    tables.getOrDefault(table, List.of()).stream().collect(Collectors.groupingBy(row -> row.get(column), Collectors.toSet())).entrySet().stream().map(entry -> () -> {
                        List<Map<String, Long>> rows = select.apply(table + " WHERE " + column + " = " + entry.getKey());
                        if (rows.size() != entry.getValue().size() || !entry.getValue().containsAll(rows)) {
                            differences.add("expected " + entry.getValue() + " but the index on " + column + " gave " + rows);
                        }
                    })));
        }
        new ObjectMapper().writeValue(new File(arguments[2]), tables);
        Workload.requireTrue(differences.isEmpty(), differences.size() + " lookups differ; the first: " + differences.peek());
    }
}

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;

/**
 * Usage: java -cp 'LIB/*' LargeSnapshots.java HOST
 *
 * <p>For 10 s, 60 clients read snapshots of 20 among 1,000 inventories of 100 KB, one moves coins within pairs of inventories, and eight
 * write other keys. Prints the answers of each kind. A snapshot is torn if its coins do not add up to 0.
 */
void main(String[] arguments) {
    try (CqlSession session = CqlSession.builder()
            .addContactPoint(new InetSocketAddress(arguments[0], 9042))
            .withLocalDatacenter("dc1")
            .build()) {
        session.execute("CREATE KEYSPACE s WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
        session.execute("CREATE TABLE s.t (id int PRIMARY KEY, coins int, items blob)");
        PreparedStatement insert = session.prepare("INSERT INTO s.t (id, coins, items) VALUES (?, 0, ?)");
        PreparedStatement select = session.prepare("SELECT * FROM s.t WHERE id IN ?");
        PreparedStatement transfer = session.prepare(
                "BEGIN BATCH UPDATE s.t SET coins = ? WHERE id = ?; UPDATE s.t SET coins = ? WHERE id = ?; APPLY BATCH");
        IntStream.range(0, 1000).parallel().forEach(id -> session.execute(insert.bind(id, ByteBuffer.allocate(100_000))));
        Random random = new Random(1);
        Map<String, Integer> counts = new ConcurrentSkipListMap<>();
        Map<String, Runnable> jobs = Map.of(
                "snapshot", () -> {
                    List<Integer> ids = random.ints(0, 500).distinct().limit(10).flatMap(id -> IntStream.of(id, id + 500)).boxed().toList();
                    List<Row> rows = session.execute(select.bind(ids).setPageSize(Integer.MAX_VALUE)).all();
                    if (rows.stream().mapToInt(row -> row.getInt("coins")).sum() != 0) {
                        counts.merge("snapshot torn", 1, Integer::sum);
                    }
                },
                "transfer", () -> {
                    int id = random.nextInt(500);
                    int coins = random.nextInt(1000);
                    session.execute(transfer.bind(-coins, id, coins, id + 500));
                },
                "other", () -> session.execute(insert.bind(random.nextInt(1000, 100_000), ByteBuffer.allocate(100))));
        long endNanos = System.nanoTime() + 10_000_000_000L;
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            IntStream.range(0, 69).mapToObj(index -> index < 60 ? "snapshot" : index == 60 ? "transfer" : "other").forEach(name -> executor.execute(() -> {
                while (System.nanoTime() < endNanos) {
                    try {
                        jobs.get(name).run();
                        counts.merge(name + " ok", 1, Integer::sum);
                    } catch (DriverException e) {
                        counts.merge(name + " " + e.getClass().getSimpleName(), 1, Integer::sum);
                    }
                }
            }));
        }
        IO.println(counts);
    }
}

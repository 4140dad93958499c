import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;

// Measures what expensive requests cost other clients, and the processor time after their client has left.
// Usage: java -cp "$(bin/build)/*" GreedyClients.java HOST CLUSTER_DIRECTORY load|run
// Restart the cluster gracefully after 'load', so that the rows are in table files.
static final int ROW_COUNT = 1_000_000;
static final int DELETED_ROW_COUNT = 60_000;

String host;
Path directory;

void main(String[] arguments) throws Exception {
    host = arguments[0];
    directory = Path.of(arguments[1]);
    try (CqlSession session = connect()) {
        if (arguments[2].equals("load")) {
            loadRows(session);
            return;
        }
        runCase(session, "none", "SELECT * FROM greedy.rows WHERE k = 0 AND c = 0", 10_000, 1);
        runCase(session, "queue head", "SELECT * FROM greedy.rows WHERE k = -1 LIMIT 200", 10_000, 1);
        runCase(session, "scans", "SELECT count(*) FROM greedy.rows", 40, 50);
        runCase(session, "schema", "SELECT * FROM system_schema.columns", 2000, 1);
    }
}

CqlSession connect() {
    return CqlSession.builder()
            .addContactPoint(new InetSocketAddress(host, 9042))
            .withLocalDatacenter("dc1")
            .withConfigLoader(DriverConfigLoader.fromString("""
                    datastax-java-driver.basic.request.timeout = 20 seconds
                    datastax-java-driver.advanced.metadata.schema.enabled = false
                    datastax-java-driver.advanced.control-connection.schema-agreement.timeout = 0
                    """))
            .build();
}

void loadRows(CqlSession session) {
    session.execute("CREATE KEYSPACE greedy WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
    String columns = IntStream.range(0, 30).mapToObj(index -> ", v" + index + " int").collect(Collectors.joining());
    IntStream.range(0, 300).forEach(index -> session.execute("CREATE TABLE greedy.t" + index + " (k int PRIMARY KEY" + columns + ")"));
    session.execute("CREATE TABLE greedy.rows (k int, c int, v text, PRIMARY KEY (k, c))");
    PreparedStatement insert = session.prepare("INSERT INTO greedy.rows (k, c, v) VALUES (?, ?, '" + "x".repeat(200) + "')");
    PreparedStatement delete = session.prepare("DELETE FROM greedy.rows WHERE k = -1 AND c = ?");
    Semaphore permits = new Semaphore(500);
    Stream.of(
                    IntStream.range(0, ROW_COUNT).mapToObj(index -> insert.bind(index, 0)),
                    IntStream.range(0, DELETED_ROW_COUNT + 1000).mapToObj(index -> insert.bind(-1, index)),
                    IntStream.range(0, DELETED_ROW_COUNT).mapToObj(index -> delete.bind(index)))
            .flatMap(statements -> statements)
            .forEach(statement -> {
                permits.acquireUninterruptibly();
                session.executeAsync(statement).whenComplete((_, _) -> permits.release());
            });
    permits.acquireUninterruptibly(500);
}

/** Sends {@code query} on a new session, and as many uncached reads on {@code session}. Then drops the new session. */
void runCase(CqlSession session, String name, String query, int count, long intervalMillis) throws Exception {
    PreparedStatement read = session.prepare("SELECT v FROM greedy.rows WHERE k = ? AND c = 0");
    CqlSession greedySession = connect();
    AtomicInteger errorCount = new AtomicInteger();
    List<CompletableFuture<Long>> latenciesMillis = new ArrayList<>();
    for (int index = 0; index < count; index++) {
        greedySession.executeAsync(query);
        long startNanos = System.nanoTime();
        latenciesMillis.add(session.executeAsync(read.bind(ThreadLocalRandom.current().nextInt(ROW_COUNT)))
                .toCompletableFuture()
                .handle((_, error) -> {
                    errorCount.addAndGet(error == null ? 0 : 1);
                    return (System.nanoTime() - startNanos) / 1_000_000;
                }));
        Thread.sleep(intervalMillis);
    }
    greedySession.forceCloseAsync();
    List<Long> cpuMillisBySecond = new ArrayList<>();
    do {
        long startMillis = readCpuMillis();
        Thread.sleep(1000);
        cpuMillisBySecond.add(readCpuMillis() - startMillis);
    } while (cpuMillisBySecond.getLast() > 500 && cpuMillisBySecond.size() < 60);
    long[] sorted = latenciesMillis.stream().mapToLong(CompletableFuture::join).sorted().toArray();
    IO.println("%s: other reads p50=%d p99=%d ms, errors=%d; CPU ms in each second afterwards: %s"
            .formatted(name, sorted[count / 2], sorted[count * 99 / 100], errorCount.get(), cpuMillisBySecond));
}

long readCpuMillis() throws IOException {
    long millis = 0;
    for (int node = 1; node <= 3; node++) {
        long pid = Long.parseLong(Files.readString(directory.resolve("node" + node + "/pid")).strip());
        millis += ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow().toMillis();
    }
    return millis;
}

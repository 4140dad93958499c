import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import org.HdrHistogram.Recorder;

/**
 * The measurements of table-scans.md, reclamation.md and local-expiry.md, on a running cluster.
 *
 * <pre>
 * java -cp CLASSPATH_OF_RONDO_CLI ScanAndExpiry.java HOST EXPERIMENT...
 *
 * fill MEGABYTES                   writes partitions of 20 rows of 1 KB
 * scan ROWS                        times scans of a table with one row in each partition
 * head ROWS                        times LIMIT 1 behind expired rows of one partition
 * churn RATE SECONDS DIRECTORY     writes unique keys with a TTL of 10 s, and prints the size of a node's rows directory
 * retention RATE SECONDS           the same with a TTL of 60 s and request IDs that are retained for 60 s more; prints the metrics of HOST
 * </pre>
 */
CqlSession session;
Recorder latencies = new Recorder(2);
LongAdder errorCount = new LongAdder();

void main(String[] arguments) throws Exception {
    Iterator<String> words = List.of(arguments).iterator();
    try (CqlSession opened = CqlSession.builder()
            .addContactPoint(new InetSocketAddress(words.next(), 9042))
            .withLocalDatacenter("dc1")
            .withConfigLoader(DriverConfigLoader.fromString("datastax-java-driver.basic.request.timeout = 2 minutes"))
            .build()) {
        session = opened;
        session.execute("CREATE KEYSPACE IF NOT EXISTS lab WITH replication = {'class': 'NetworkTopologyStrategy'}");
        while (words.hasNext()) {
            String experiment = words.next();
            int size = Integer.parseInt(words.next());
            switch (experiment) {
                case "fill" -> fillTable(size);
                case "scan" -> measureScan(size);
                case "head" -> measureHead(size);
                case "churn" -> measureChurn(size, Integer.parseInt(words.next()), new File(words.next()));
                case "retention" -> measureRetention(size, Integer.parseInt(words.next()), arguments[0]);
                default -> throw new IllegalArgumentException("unknown experiment " + experiment);
            }
        }
    }
}

void fillTable(int megabytes) {
    PreparedStatement insert = createTable("filler");
    executeAll(megabytes * 50, 64, 0, key -> createBatch(20, row -> insert.bind(key, row, createValue(1000), 0)));
}

void measureScan(int rowCount) {
    PreparedStatement insert = createTable("scanned_" + rowCount);
    executeAll(rowCount, 256, 0, key -> insert.bind(key, 0, createValue(100), 0));
    timeQuery("SELECT * FROM lab.scanned_" + rowCount, rowCount);
}

void measureHead(int rowCount) throws InterruptedException {
    PreparedStatement insert = createTable("queue");
    long startNanos = System.nanoTime();
    int expirySeconds = 20;
    session.execute(insert.bind(0, rowCount, createValue(20), 0));
    executeAll(rowCount / 500, 8, 0, batch -> {
        int ttl = (int) Math.max(1, expirySeconds - (System.nanoTime() - startNanos) / 1_000_000_000);
        return createBatch(500, row -> insert.bind(0, batch * 500 + row, createValue(20), ttl));
    });
    Thread.sleep(Math.max(0, expirySeconds * 1000 - (System.nanoTime() - startNanos) / 1_000_000) + 1500);
    timeQuery("SELECT * FROM lab.queue WHERE k = 0 LIMIT 1", 1);
}

void measureChurn(int rate, int seconds, File directory) {
    PreparedStatement insert = createTable("churn");
    for (int second = 0; second < seconds; second += 30) {
        int firstKey = rate * second;
        long startNanos = System.nanoTime();
        executeAll(rate * 30, 900, 1_000_000_000 / rate, key -> insert.bind(firstKey + key, 0, createValue(200), 10));
        System.out.printf(
                "%d s of keys, the last at %.0f/s: %d MB%n",
                second + 30,
                rate * 30e9 / (System.nanoTime() - startNanos),
                Arrays.stream(directory.listFiles()).mapToLong(File::length).sum() / 1_000_000);
    }
}

void measureRetention(int rate, int seconds, String host) throws IOException {
    createTable("retention");
    PreparedStatement insert = session.prepare("INSERT INTO lab.retention (k, c, v) VALUES (?, 0, ?) USING TTL 60 AND REQUEST_ID ?");
    Map<String, Double> previous = readMetrics(host);
    for (int second = 0; second < seconds; second += 30) {
        int firstKey = rate * second;
        long startNanos = System.nanoTime();
        executeAll(rate * 30, 900, 1_000_000_000 / rate, key -> {
            long idMillis = System.currentTimeMillis() - TimeUnit.DAYS.toMillis(1) + 60_000;
            return insert.bind(firstKey + key, createValue(200), new UUID(idMillis << 16 | 0x7000, Long.MIN_VALUE | firstKey + key));
        });
        Map<String, Double> before = previous;
        Map<String, Double> after = readMetrics(host);
        ToDoubleFunction<String> perWrite = name -> (after.get(name) - before.get(name)) / (rate * 30);
        System.out.printf(
                "%d s: %.0f/s, p99 %.1f ms, %d errors; rows %.0f MB, garbage %.0f MB, indexes %.1f MB, resident %.0f MB; for each write %.3f file reads, %.1f us%n",
                second + 30,
                rate * 30e9 / (System.nanoTime() - startNanos),
                latencies.getIntervalHistogram().getValueAtPercentile(99) / 1e6,
                errorCount.sumThenReset(),
                after.get("rondo_row_disk_bytes") / 1e6,
                after.getOrDefault("rondo_row_garbage_bytes", Double.NaN) / 1e6,
                after.get("rondo_row_index_bytes") / 1e6,
                after.get("process_resident_memory_bytes") / 1e6,
                perWrite.applyAsDouble("rondo_row_file_reads_total"),
                perWrite.applyAsDouble("process_cpu_seconds_total") * 1e6);
        previous = after;
    }
}

Map<String, Double> readMetrics(String host) throws IOException {
    try (InputStream input = URI.create("http://" + host + ":9180/metrics").toURL().openStream()) {
        return new String(input.readAllBytes())
                .lines()
                .map(line -> line.split(" "))
                .filter(words -> words.length == 2)
                .collect(Collectors.toMap(words -> words[0], words -> Double.valueOf(words[1])));
    }
}

PreparedStatement createTable(String name) {
    session.execute("CREATE TABLE IF NOT EXISTS lab." + name + " (k int, c int, v blob, PRIMARY KEY (k, c))");
    return session.prepare("INSERT INTO lab." + name + " (k, c, v) VALUES (?, ?, ?) USING TTL ?");
}

/** Runs {@code query} up to 50 times, for about 15 s. */
void timeQuery(String query, int expectedRowCount) {
    List<Double> millis = new ArrayList<>();
    long endNanos = System.nanoTime() + 15_000_000_000L;
    while (millis.size() < 50 && System.nanoTime() < endNanos) {
        long startNanos = System.nanoTime();
        int rowCount = session.execute(query).all().size();
        millis.add((System.nanoTime() - startNanos) / 1e6);
        if (rowCount != expectedRowCount) {
            throw new AssertionError(rowCount + " rows, expected " + expectedRowCount);
        }
    }
    List<Double> sorted = millis.stream().sorted().toList();
    System.out.printf(
            "%s: first %.1f ms, median %.1f ms, highest %.1f ms in %d runs%n",
            query, millis.getFirst(), sorted.get(sorted.size() / 2), sorted.getLast(), sorted.size());
}

void executeAll(int count, int concurrency, long intervalNanos, IntFunction<Statement<?>> statements) {
    Semaphore permits = new Semaphore(concurrency);
    long startNanos = System.nanoTime();
    for (int index = 0; index < count; index++) {
        LockSupport.parkNanos(startNanos + index * intervalNanos - System.nanoTime());
        permits.acquireUninterruptibly();
        executeUntilSuccess(statements.apply(index), startNanos + index * intervalNanos, permits);
    }
    permits.acquireUninterruptibly(concurrency);
}

void executeUntilSuccess(Statement<?> statement, long dueNanos, Semaphore permits) {
    session.executeAsync(statement).whenComplete((_, error) -> {
        if (error == null) {
            latencies.recordValue(System.nanoTime() - dueNanos);
            permits.release();
        } else {
            errorCount.increment();
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS)
                    .execute(() -> executeUntilSuccess(statement, dueNanos, permits));
        }
    });
}

BatchStatement createBatch(int rowCount, IntFunction<com.datastax.oss.driver.api.core.cql.BoundStatement> rows) {
    BatchStatementBuilder batch = BatchStatement.builder(BatchType.UNLOGGED);
    IntStream.range(0, rowCount).mapToObj(rows).forEach(batch::addStatement);
    return batch.build();
}

ByteBuffer createValue(int length) {
    byte[] value = new byte[length];
    ThreadLocalRandom.current().nextBytes(value);
    return ByteBuffer.wrap(value);
}

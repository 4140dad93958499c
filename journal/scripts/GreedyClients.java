import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.*;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.metadata.Node;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.rondo.workload.report.HistogramLog;
import io.rondo.workload.report.LatencyHistograms;
import java.net.http.*;

// The expensive clients of the script greedy-clients. Each uses the stock Java driver with its timeout, or a plain socket.
// Usage: GreedyClients.java HOST CLUSTER_DIRECTORY load
//        GreedyClients.java HOST CLUSTER_DIRECTORY idle [CASE]...            The CPU time after the clients have left.
//        GreedyClients.java HOST CLUSTER_DIRECTORY HISTOGRAM_LOG [CASE]...   The latency of the job that writes that log.
// The shell command in the variable PROFILER starts with each case, whose name is its $0.
static final int NORMAL_SECONDS = 4;
static final int GREEDY_SECONDS = Integer.getInteger("seconds", 10);
static final int OPCODE_ERROR = 0;
static final int OPCODE_STARTUP = 1;
static final int OPCODE_QUERY = 7;
static final int OPCODE_PREPARE = 9;
static final int OPCODE_AUTH_RESPONSE = 15;
static final String VALUE = createText(200);
static final String PASSWORD = System.getenv("RONDO_PASSWORD");

/** One request, with all its pages. */
interface Step {
    void run() throws Exception;
}

/** Each client starts a step at most once in {@code intervalMillis}. */
record Case(int clientCount, int intervalMillis, Supplier<Step> stepFactory) {}

final Map<String, Case> cases = new LinkedHashMap<>();
final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
String host;
String caseName;
Path directory;
SSLContext tls;
CqlSession session;

void defineCases() {
    cases.put("none", new Case(1, 1000, () -> () -> {}));
    addQuery("snapshots", 60, 0, "SELECT * FROM greedy.rows WHERE k IN ?", () -> drawKeys(20, 1000));
    addQuery("queue-head", 1000, 1000, "SELECT * FROM greedy.rows WHERE k = ? LIMIT 200", () -> -1);
    addQuery("partitions", 3000, 0, "SELECT * FROM greedy.rows WHERE k = ?", () -> 1000 + drawInt(20));
    addQuery("json", 2000, 0, "SELECT JSON * FROM greedy.rows WHERE k = ? AND c = 0", () -> 2000 + drawInt(5));
    addQuery("scans", 20, 0, "SELECT count(*) FROM greedy.points WHERE token(k) > ?", () -> Long.MIN_VALUE);
    addQuery("schema", 500, 0, "SELECT * FROM system_schema.columns LIMIT ?", () -> 100_000);
    addQuery("export", 20, 0, "SELECT * FROM greedy.points WHERE token(k) > ?", () -> Long.MIN_VALUE);
    addQuery("one-page", 1, 0, "SELECT * FROM greedy.points WHERE token(k) > ? LIMIT 5000", () -> Long.MIN_VALUE);
    addQuery("aggregates", 50, 0, "SELECT count(*), max(v) FROM greedy.rows WHERE k = ?", () -> -2);
    addQuery("filtering", 50, 0, "SELECT * FROM greedy.rows WHERE k = -2 AND v = ? ALLOW FILTERING", () -> "absent");
    addQuery("large-in", 50, 0, "SELECT * FROM greedy.points WHERE k IN ?", () -> drawKeys(500, 100_000));
    addQuery("collections", 50, 0, "UPDATE greedy.sets SET v = v + {7} WHERE k = ?", () -> 3000 + drawInt(20));
    String largeValue = createText(1_000_000);
    cases.put("large-values", new Case(30, 0, () -> {
        PreparedStatement insert = session.prepare("INSERT INTO greedy.rows (k, c, v) VALUES (?, 0, ?)");
        return () -> session.execute(insert.bind(4000 + drawInt(20), largeValue));
    }));
    addBatch("long-batches", 2000, () -> {
        int key = 5000 + drawInt(20);
        return _ -> key;
    });
    addBatch("wide-batches", 500, () -> _ -> 10_000 + drawInt(100_000));
    cases.put("prepares", new Case(200, 0, () -> {
        ThreadLocal<Socket> socket = new ThreadLocal<>();
        return () -> {
            socket.set(socket.get() == null || socket.get().isClosed() ? openSocket(PASSWORD) : socket.get());
            String keys = drawKeys(100, Integer.MAX_VALUE).toString().replace('[', '(').replace(']', ')');
            exchangeFrames(socket.get(), OPCODE_PREPARE, encodeText("SELECT * FROM greedy.points WHERE k IN " + keys, 0));
        };
    }));
    cases.put("ddl", new Case(10, 0, () -> () -> {
        String table = "greedy.extra" + drawInt(10);
        session.execute("CREATE TABLE IF NOT EXISTS " + table + " (k int PRIMARY KEY)");
        session.execute("DROP TABLE IF EXISTS " + table);
    }));
    cases.put("slow-readers", new Case(20, 0, () -> () -> {
        Socket socket = openSocket(PASSWORD);
        for (int index = 0; index < 1000; index++) {
            sendFrame(socket, index, OPCODE_QUERY, encodeText("SELECT * FROM greedy.rows WHERE k = 1000", 3));
        }
        while (socket.getInputStream().read(new byte[1000]) > 0) {
            Thread.sleep(10);
        }
    }));
    cases.put("connections", new Case(200, 0, () -> () -> {
        try (Socket socket = openSocket(PASSWORD)) {
            exchangeFrames(socket, OPCODE_QUERY, encodeText("SELECT cluster_name FROM system.local", 3));
        }
    }));
    if (tls != null) {
        cases.put("wrong-password", new Case(50, 0, () -> () -> openSocket("outdated").close()));
    }
}

void addQuery(String name, int clientCount, int intervalMillis, String query, Supplier<Object> valueFactory) {
    cases.put(name, new Case(clientCount, intervalMillis, () -> {
        PreparedStatement prepared = session.prepare(query);
        return () -> session.execute(prepared.bind(valueFactory.get())).forEach(_ -> {});
    }));
}

void addBatch(String name, int rowCount, Supplier<IntUnaryOperator> keysFactory) {
    cases.put(name, new Case(30, 0, () -> {
        PreparedStatement insert = session.prepare("INSERT INTO greedy.rows (k, c, v) VALUES (?, ?, ?)");
        return () -> {
            IntUnaryOperator keys = keysFactory.get();
            session.execute(createBatch(0, rowCount, index -> insert.bind(keys.applyAsInt(index), index, VALUE)));
        };
    }));
}

void main(String[] arguments) throws Exception {
    host = arguments[0];
    directory = Path.of(arguments[1]);
    if (PASSWORD != null) {
        File authority = directory.resolve("tls/admin/ca.crt").toFile();
        tls = ((JdkSslContext) SslContextBuilder.forClient().trustManager(authority).build()).context();
    }
    if (arguments[2].equals("load")) {
        loadRows();
        return;
    }
    defineCases();
    for (String name : arguments.length > 3 ? List.of(arguments).subList(3, arguments.length) : cases.keySet()) {
        Case selected = cases.get(name);
        caseName = name;
        IO.println("%-14s %s".formatted(
                name, arguments[2].equals("idle") ? measureIdleCpu(selected) : measureLatency(selected, Path.of(arguments[2]))));
    }
    System.exit(0);
}

String measureIdleCpu(Case selected) throws Exception {
    session = connect();
    readCpuMillis();
    session.forceCloseAsync();
    Map<String, LongAdder> outcomes = runClients(selected, 3);
    Thread.sleep(1000);
    List<Long> percentages = new ArrayList<>();
    do {
        long startMillis = readCpuMillis();
        Thread.sleep(1000);
        percentages.add((readCpuMillis() - startMillis) / 30);
    } while (percentages.getLast() > 25 && percentages.size() < 10);
    return "percent of a core for each node, by second, from 1 s after the end: " + percentages + " " + outcomes;
}

String measureLatency(Case selected, Path log) throws Exception {
    Thread.sleep(1000L * NORMAL_SECONDS - System.currentTimeMillis() % 1000);
    long startSecond = Instant.now().getEpochSecond();
    Map<String, LongAdder> outcomes = runClients(selected, GREEDY_SECONDS);
    Thread.sleep(2000);
    NavigableMap<Long, LatencyHistograms> seconds = readLog(log);
    return "normal %s greedy %s %s".formatted(
            summarize(seconds.subMap(startSecond - NORMAL_SECONDS, startSecond - 1).values()),
            summarize(seconds.subMap(startSecond, startSecond + GREEDY_SECONDS + 1).values()),
            outcomes);
}

/** The job may be in the middle of a line. */
NavigableMap<Long, LatencyHistograms> readLog(Path log) throws IOException {
    String text = Files.readString(log);
    return HistogramLog.mergeFiles(
            List.of(Files.writeString(Path.of(log + ".copy"), text.substring(0, text.lastIndexOf('\n') + 1))));
}

/** The CAS p99 of the whole interval and of each second, and the errors. */
String summarize(Collection<LatencyHistograms> seconds) {
    LatencyHistograms sum = LatencyHistograms.createEmpty(HistogramLog.SIGNIFICANT_DIGITS);
    seconds.forEach(sum::add);
    return "p99=%.1f %s errors=%d".formatted(
            sum.conditional().getValueAtPercentile(99) / 1e3,
            seconds.stream().map(second -> Math.round(second.conditional().getValueAtPercentile(99) / 1e3)).toList(),
            sum.failed().getTotalCount()).replace(",", "");
}

/** Runs the clients, and then closes their connections without waiting for the answers. */
Map<String, LongAdder> runClients(Case selected, int seconds) throws Exception {
    session = connect();
    Step step = selected.stepFactory().get();
    Map<String, LongAdder> outcomes = new ConcurrentSkipListMap<>();
    if (System.getenv("PROFILER") instanceof String command) {
        new ProcessBuilder("bash", "-c", command, caseName).start();
    }
    long endMillis = System.currentTimeMillis() + 1000L * seconds;
    for (int index = 0; index < selected.clientCount(); index++) {
        long firstMillis = System.currentTimeMillis() + index * selected.intervalMillis() / selected.clientCount();
        Thread.startVirtualThread(() -> {
            for (long dueMillis = firstMillis; Math.max(dueMillis, System.currentTimeMillis()) < endMillis; ) {
                LockSupport.parkUntil(dueMillis);
                String outcome = runStep(step);
                if (System.currentTimeMillis() < endMillis) {
                    outcomes.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
                }
                dueMillis += selected.intervalMillis();
            }
        });
    }
    Thread.sleep(Math.max(0, endMillis - System.currentTimeMillis()));
    session.forceCloseAsync();
    for (Socket socket : sockets) {
        socket.close();
    }
    return outcomes;
}

String runStep(Step step) {
    try {
        step.run();
        return "done";
    } catch (Exception e) {
        return e.getClass().getSimpleName().replace("Exception", "");
    }
}

CqlSession connect() {
    CqlSessionBuilder builder = CqlSession.builder()
            .addContactPoint(new InetSocketAddress(host, 9042))
            .withLocalDatacenter("dc1")
            .withConfigLoader(DriverConfigLoader.fromString("""
                    datastax-java-driver.advanced.metadata.schema.enabled = false
                    datastax-java-driver.advanced.control-connection.schema-agreement.timeout = 0
                    """));
    return (tls == null ? builder : builder.withSslContext(tls).withAuthCredentials("bench", PASSWORD)).build();
}

Socket openSocket(String password) throws IOException {
    Socket plain = new Socket(host, 9042);
    plain.setTcpNoDelay(true);
    // Without a reset at the close, a storm would use up the local ports.
    plain.setSoLinger(true, 0);
    sockets.removeIf(Socket::isClosed);
    sockets.add(plain);
    Socket socket = tls == null ? plain : tls.getSocketFactory().createSocket(plain, host, 9042, true);
    exchangeFrames(socket, OPCODE_STARTUP, "\0\1\0\13CQL_VERSION\0\0053.0.0".getBytes());
    if (tls != null) {
        exchangeFrames(socket, OPCODE_AUTH_RESPONSE, encodeText("\0bench\0" + password, 0));
    }
    return socket;
}

void sendFrame(Socket socket, int streamId, int opcode, byte[] body) throws IOException {
    socket.getOutputStream().write(ByteBuffer.allocate(9 + body.length)
            .putShort((short) 0x400).putShort((short) streamId).put((byte) opcode).putInt(body.length).put(body).array());
}

void exchangeFrames(Socket socket, int opcode, byte[] body) throws IOException {
    sendFrame(socket, 0, opcode, body);
    ByteBuffer header = ByteBuffer.wrap(socket.getInputStream().readNBytes(9));
    socket.getInputStream().skipNBytes(header.getInt(5));
    if (header.get(4) == OPCODE_ERROR) {
        socket.close();
        throw new ProtocolException("The response to opcode " + opcode + " is an error");
    }
}

/** A long string of the protocol, and {@code zeroCount} zero bytes. */
byte[] encodeText(String text, int zeroCount) {
    return ByteBuffer.allocate(4 + text.length() + zeroCount).putInt(text.length()).put(text.getBytes()).array();
}

void loadRows() {
    session = connect();
    executeWithRetries("CREATE KEYSPACE IF NOT EXISTS greedy WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
    String columns = IntStream.range(0, 30).mapToObj(index -> ", v" + index + " int").collect(Collectors.joining());
    IntStream.range(0, 300).forEach(index ->
            executeWithRetries("CREATE TABLE IF NOT EXISTS greedy.t" + index + " (k int PRIMARY KEY" + columns + ")"));
    executeWithRetries("CREATE TABLE IF NOT EXISTS greedy.rows (k int, c int, v text, PRIMARY KEY (k, c))");
    executeWithRetries("CREATE TABLE IF NOT EXISTS greedy.points (k int PRIMARY KEY, v text)");
    executeWithRetries("CREATE TABLE IF NOT EXISTS greedy.sets (k int PRIMARY KEY, v set<int>)");
    PreparedStatement delete = session.prepare("DELETE FROM greedy.rows WHERE k = -1 AND c = ?");
    PreparedStatement insertPoint = session.prepare("INSERT INTO greedy.points (k, v) VALUES (?, ?)");
    PreparedStatement insertSet = session.prepare("INSERT INTO greedy.sets (k, v) VALUES (?, ?)");
    loadPartition(-2, 40_000, 200);
    IntStream.range(0, 1000).parallel().forEach(key -> loadPartition(key, 100, 1000));
    IntStream.range(1000, 1020).forEach(key -> loadPartition(key, 4500, 200));
    IntStream.range(2000, 2005).forEach(key -> loadPartition(key, 1, 4_000_000));
    IntStream.range(3000, 3020).forEach(key ->
            executeWithRetries(insertSet.bind(key, IntStream.range(0, 20_000).boxed().collect(Collectors.toSet()))));
    IntStream.range(0, 2000).parallel().forEach(group ->
            executeWithRetries(createBatch(50 * group, 50 * group + 50, key -> insertPoint.bind(key, createText(200)))));
    loadPartition(-1, 61_000, 200);
    IntStream.range(0, 1200).forEach(group -> executeWithRetries(createBatch(50 * group, 50 * group + 50, delete::bind)));
    session.close();
}

void loadPartition(int key, int rowCount, int valueLength) {
    PreparedStatement insert = session.prepare("INSERT INTO greedy.rows (k, c, v) VALUES (?, ?, ?)");
    for (int start = 0; start < rowCount; start += 500) {
        executeWithRetries(
                createBatch(start, Math.min(rowCount, start + 500), index -> insert.bind(key, index, createText(valueLength))));
    }
}

BatchStatement createBatch(int startIndex, int endIndex, IntFunction<BatchableStatement<?>> statementFactory) {
    return BatchStatement.newInstance(BatchType.UNLOGGED, IntStream.range(startIndex, endIndex).mapToObj(statementFactory).toList());
}

void executeWithRetries(String statement) {
    executeWithRetries(SimpleStatement.newInstance(statement));
}

void executeWithRetries(Statement<?> statement) {
    for (int attempt = 0; attempt < 5; attempt++) {
        if (runStep(() -> session.execute(statement)).equals("done")) {
            return;
        }
    }
    session.execute(statement);
}

long readCpuMillis() throws Exception {
    double seconds = 0;
    try (HttpClient client = tls == null ? HttpClient.newHttpClient() : HttpClient.newBuilder().sslContext(tls).build()) {
        for (Node node : session.getMetadata().getNodes().values()) {
            String address = node.getBroadcastRpcAddress().orElseThrow().getAddress().getHostAddress();
            URI uri = URI.create((tls == null ? "http://" : "https://") + address + ":9180/metrics");
            seconds += client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofLines()).body()
                    .filter(line -> line.startsWith("process_cpu_seconds_total"))
                    .mapToDouble(line -> Double.parseDouble(line.split(" ")[1]))
                    .sum();
        }
    }
    return Math.round(1000 * seconds);
}

static int drawInt(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
}

static List<Integer> drawKeys(int count, int bound) {
    return ThreadLocalRandom.current().ints(0, bound).distinct().limit(count).boxed().toList();
}

static String createText(int length) {
    byte[] bytes = new byte[length * 3 / 4];
    ThreadLocalRandom.current().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
}

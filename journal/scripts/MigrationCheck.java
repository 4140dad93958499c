import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.uuid.Uuids;

/**
 * A game that moves from Cassandra to Rondo. It trades and destroys items up to the pause and right after it, and knows the owner of each. Kill
 * nodes while it runs.
 *
 * <p>Usage: {@code java -cp "$(bin/build)/*" MigrationCheck.java load CASSANDRA KEYSPACE PLAYER_COUNT}, and then
 * {@code MigrationCheck.java move CASSANDRA KEYSPACE PLAYER_COUNT RONDO_HOST RONDO_COMMAND}. {@code scan} in place of {@code load} measures the source.
 */
static final int ITEMS_PER_PLAYER = Integer.getInteger("items", 20);

static final int THREAD_COUNT = 16;
static final int DESTROYED = -1;

String keyspace;
int playerCount;
int[] owners;
volatile boolean isTrading;
final AtomicLong lastAnswerNanos = new AtomicLong();
final Queue<Long> tradeNanos = new ConcurrentLinkedQueue<>();

void main(String[] arguments) throws Exception {
    keyspace = arguments[2];
    playerCount = Integer.parseInt(arguments[3]);
    try (CqlSession cassandra = connect(arguments[1])) {
        if (arguments[0].equals("load")) {
            loadRows(cassandra);
            return;
        }
        if (arguments[0].equals("scan")) {
            measureScan(cassandra);
            return;
        }
        String options = " --source %s --host %s --keyspace %s".formatted(arguments[1], arguments[4], keyspace);
        try (CqlSession rondo = connect(arguments[4])) {
            moveGame(cassandra, rondo, arguments[5] + " migrate start" + options, arguments[5] + " migrate status --wait" + options);
        }
    }
}

void loadRows(CqlSession cassandra) {
    cassandra.execute("CREATE KEYSPACE " + keyspace + " WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
    cassandra.execute("CREATE TABLE " + keyspace + ".inventory (player int, item int, kind text, PRIMARY KEY (player, item))");
    cassandra.execute("CREATE TABLE " + keyspace + ".logins (player int PRIMARY KEY, total counter)");
    String insert = "INSERT INTO " + keyspace + ".inventory (player, item, kind) VALUES (?, ?, 'sword');";
    PreparedStatement batch = cassandra.prepare("BEGIN UNLOGGED BATCH " + insert.repeat(ITEMS_PER_PLAYER) + " APPLY BATCH");
    runThreads(thread -> {
        for (int player = thread; player < playerCount; player += THREAD_COUNT) {
            List<Integer> values = new ArrayList<>();
            for (int item = player * ITEMS_PER_PLAYER; item < (player + 1) * ITEMS_PER_PLAYER; item++) {
                values.addAll(List.of(player, item));
            }
            executeWithRetries(cassandra, batch.bind(values.toArray()));
        }
    }).join();
    for (int player = 0; player < 100; player++) {
        cassandra.execute("UPDATE " + keyspace + ".logins SET total = total + " + player + " WHERE player = " + player);
    }
}

/** The limit of the source: parallel readers that discard the rows. */
void measureScan(CqlSession cassandra) {
    PreparedStatement query = cassandra.prepare(
            "SELECT player, item, kind, ttl(kind) FROM " + keyspace + ".inventory WHERE token(player) >= ? AND token(player) <= ?");
    AtomicLong rowCount = new AtomicLong();
    long startNanos = System.nanoTime();
    runThreads(thread -> {
        for (long interval = thread; interval < 256; interval += THREAD_COUNT) {
            long firstToken = Long.MIN_VALUE + (interval << 56);
            cassandra.execute(query.bind(firstToken, firstToken + (1L << 56) - 1)).forEach(_ -> rowCount.incrementAndGet());
        }
    }).join();
    System.out.printf("%d rows in %.1f s%n", rowCount.get(), (System.nanoTime() - startNanos) / 1e9);
}

void moveGame(CqlSession cassandra, CqlSession rondo, String startCommand, String waitCommand) throws Exception {
    owners = readOwners(cassandra);
    String delete = "DELETE FROM " + keyspace + ".inventory WHERE player = ? AND item = ? IF EXISTS";
    String insert = "INSERT INTO " + keyspace + ".inventory (player, item, kind) VALUES (?, ?, 'sword')";
    PreparedStatement take = cassandra.prepare(delete);
    PreparedStatement give = cassandra.prepare(insert + " IF NOT EXISTS");
    CompletableFuture<?> trades = startTrades((item, buyer) -> {
        executeWithRetries(cassandra, take.bind(owners[item], item));
        if (buyer != DESTROYED) {
            executeWithRetries(cassandra, give.bind(buyer, item));
        }
    });
    Thread.sleep(10_000);
    stopTrades(trades, "Cassandra");

    long pauseStartNanos = lastAnswerNanos.get();
    runCommand(startCommand);
    long copyStartNanos = System.nanoTime();
    PreparedStatement trade = rondo.prepare("BEGIN BATCH USING REQUEST_ID ? " + delete + "; " + insert + "; APPLY BATCH");
    PreparedStatement destroy = rondo.prepare(delete.replace(" WHERE", " USING REQUEST_ID ? WHERE"));
    AtomicLong pauseEndNanos = new AtomicLong();
    trades = startTrades((item, buyer) -> {
        Statement<?> statement = buyer == DESTROYED
                ? destroy.bind(Uuids.timeBased(), owners[item], item)
                : trade.bind(Uuids.timeBased(), owners[item], item, buyer, item);
        if (!executeWithRetries(rondo, statement)) {
            throw new IllegalStateException("item " + item + " is not with its owner " + owners[item]);
        }
        pauseEndNanos.compareAndSet(0, System.nanoTime());
    });
    runCommand(waitCommand);
    double copySeconds = (System.nanoTime() - copyStartNanos) / 1e9;
    stopTrades(trades, "Rondo");

    boolean isEqual = Arrays.equals(owners, readOwners(rondo));
    System.out.printf("pause %.1f s, copy %.1f s, %s%n", (pauseEndNanos.get() - pauseStartNanos) / 1e9, copySeconds,
            isEqual ? "every item is with its owner" : "ITEMS ARE LOST OR HAVE RETURNED");
    System.exit(isEqual ? 0 : 1);
}

/** Each thread has its own items. Half of its choices are among a few, which are thus traded on both sides of the pause. */
CompletableFuture<?> startTrades(BiConsumer<Integer, Integer> mover) {
    isTrading = true;
    return runThreads(thread -> {
        Random random = new Random();
        while (isTrading) {
            int item = random.nextInt(random.nextBoolean() ? 200 : owners.length / THREAD_COUNT) * THREAD_COUNT + thread;
            int buyer = random.nextInt(100) == 0 ? DESTROYED : random.nextInt(playerCount + playerCount / 10);
            if (owners[item] != DESTROYED && owners[item] != buyer) {
                long startNanos = System.nanoTime();
                mover.accept(item, buyer);
                owners[item] = buyer;
                lastAnswerNanos.set(System.nanoTime());
                tradeNanos.add(System.nanoTime() - startNanos);
                LockSupport.parkNanos(20_000_000);
            }
        }
    });
}

void stopTrades(CompletableFuture<?> trades, String store) {
    isTrading = false;
    trades.join();
    List<Long> nanos = tradeNanos.stream().sorted().toList();
    System.out.printf("%d trades in %s, p50 %.0f ms, p99 %.0f ms, max %.0f ms%n", nanos.size(), store,
            nanos.get(nanos.size() / 2) / 1e6, nanos.get(nanos.size() * 99 / 100) / 1e6, nanos.getLast() / 1e6);
    tradeNanos.clear();
}

int[] readOwners(CqlSession session) {
    int[] found = new int[playerCount * ITEMS_PER_PLAYER];
    Arrays.fill(found, DESTROYED);
    for (Row row : session.execute("SELECT item, player FROM " + keyspace + ".inventory")) {
        if (found[row.getInt(0)] != DESTROYED) {
            throw new IllegalStateException("item " + row.getInt(0) + " is duplicated");
        }
        found[row.getInt(0)] = row.getInt(1);
    }
    return found;
}

boolean executeWithRetries(CqlSession session, Statement<?> statement) {
    for (int attempt = 1; ; attempt++) {
        try {
            return session.execute(statement).wasApplied();
        } catch (DriverException e) {
            if (attempt == 200) {
                throw e;
            }
            LockSupport.parkNanos(100_000_000);
        }
    }
}

void runCommand(String command) throws Exception {
    if (new ProcessBuilder(command.split(" ")).inheritIO().start().waitFor() != 0) {
        throw new IllegalStateException(command + " has failed");
    }
}

CompletableFuture<?> runThreads(IntConsumer task) {
    return CompletableFuture.allOf(IntStream.range(0, THREAD_COUNT)
            .mapToObj(thread -> CompletableFuture.runAsync(() -> task.accept(thread), Thread::startVirtualThread))
            .toArray(CompletableFuture[]::new));
}

CqlSession connect(String host) {
    return CqlSession.builder()
            .addContactPoint(new InetSocketAddress(host, 9042))
            .withLocalDatacenter("dc1")
            .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                    .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
                    .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(15))
                    .withBoolean(DefaultDriverOption.METADATA_SCHEMA_ENABLED, false)
                    .build())
            .build();
}

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;

/**
 * Times indexes through the Java driver, and checks every answer. A player has 100 items. Each item has a serial, a series of 10 items, and the
 * kind 0.
 *
 * <p>Usage: {@code java -cp "$(bin/build)/*" IndexTimes.java HOST ROW_COUNT STEP...}, with the steps {@code load}, {@code build:COLUMN},
 * {@code drop:COLUMN}, {@code lookup:COLUMN}, {@code page}, {@code trade} and {@code contend}
 */
static final int ITEMS_PER_PLAYER = 100;

static final int SERIES_SIZE = 10;
static final String INSERT = "INSERT INTO game.items (player, item, serial, series, kind) VALUES (?, ?, ?, ?, 0);";

CqlSession session;
long rowCount;

void main(String[] arguments) throws Exception {
    rowCount = Long.parseLong(arguments[1]);
    session = CqlSession.builder()
            .addContactPoint(new InetSocketAddress(arguments[0], 9042))
            .withLocalDatacenter("dc1")
            .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                    .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(70))
                    .withDuration(DefaultDriverOption.METADATA_SCHEMA_WINDOW, Duration.ofMillis(1))
                    .build())
            .build();
    for (String step : List.of(arguments).subList(2, arguments.length)) {
        String column = step.substring(step.indexOf(':') + 1);
        long startNanos = System.nanoTime();
        String remark = switch (step.split(":")[0]) {
            case "load" -> loadRows();
            case "build" -> buildIndex(column);
            case "drop" -> session.execute("DROP INDEX game.items_" + column + "_idx").wasApplied() ? "" : "failed";
            case "lookup" -> timeLookups(column);
            case "page" -> pageRows();
            case "trade" -> tradeItems(64, true);
            case "contend" -> lookUpContendedSeries();
            default -> throw new IllegalArgumentException(step);
        };
        System.out.printf("%s: %.1f s %s%n", step, (System.nanoTime() - startNanos) / 1e9, remark);
    }
    session.close();
}

String loadRows() {
    session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy'}");
    session.execute("CREATE TABLE game.items (player bigint, item bigint, serial bigint, series bigint, kind int,"
            + " PRIMARY KEY (player, item))");
    PreparedStatement insert = session.prepare("BEGIN BATCH " + INSERT.repeat(ITEMS_PER_PLAYER) + " APPLY BATCH");
    AtomicLong nextPlayer = new AtomicLong();
    runThreads(8, _ -> {
        for (long player; (player = nextPlayer.getAndIncrement()) < rowCount / ITEMS_PER_PLAYER; ) {
            List<Object> values = new ArrayList<>();
            for (long item = player * ITEMS_PER_PLAYER; item < (player + 1) * ITEMS_PER_PLAYER; item++) {
                values.addAll(List.of(player, item, item, getSeries(item)));
            }
            session.execute(insert.bind(values.toArray()));
        }
    });
    return "";
}

/** The items of a series belong to different players. */
long getSeries(long item) {
    return item % (rowCount / SERIES_SIZE);
}

String buildIndex(String column) {
    while (true) {
        try {
            session.execute("CREATE %s INDEX IF NOT EXISTS ON game.items (%s)".formatted(column.equals("serial") ? "UNIQUE" : "", column));
            return "";
        } catch (WriteTimeoutException e) {
            System.out.println(session.execute("SELECT * FROM system_views.index_builds").map(Row::getFormattedContents).all());
        }
    }
}

String timeLookups(String column) {
    int expectedCount = column.equals("series") ? SERIES_SIZE : 1;
    PreparedStatement select = session.prepare("SELECT player, item FROM game.items WHERE " + column + " = ?");
    List<Long> nanos = new ArrayList<>();
    for (long endNanos = System.nanoTime() + 10_000_000_000L; System.nanoTime() < endNanos; ) {
        long startNanos = System.nanoTime();
        List<Row> rows = session.execute(select.bind(ThreadLocalRandom.current().nextLong(rowCount / expectedCount))).all();
        nanos.add(System.nanoTime() - startNanos);
        checkCount(rows.size(), expectedCount);
    }
    return formatQuantiles(nanos);
}

String pageRows() {
    BitSet items = new BitSet();
    long count = 0;
    for (Row row : session.execute("SELECT item FROM game.items WHERE kind = 0")) {
        items.set((int) row.getLong(0));
        count++;
    }
    checkCount(count, rowCount);
    checkCount(items.cardinality(), rowCount);
    return "";
}

/** For 15 s, each thread moves items to a new player and back. The threads share no item. */
String tradeItems(int threadCount, boolean isRandom) {
    PreparedStatement trade = session.prepare(
            "BEGIN BATCH DELETE FROM game.items WHERE player = ? AND item = ? IF EXISTS; " + INSERT + " APPLY BATCH");
    Queue<Long> nanos = new ConcurrentLinkedQueue<>();
    long endNanos = System.nanoTime() + 15_000_000_000L;
    runThreads(threadCount, thread -> {
        while (System.nanoTime() < endNanos) {
            long item = isRandom
                    ? ThreadLocalRandom.current().nextLong(rowCount / threadCount) * threadCount + thread
                    : thread * (rowCount / SERIES_SIZE);
            long owner = item / ITEMS_PER_PLAYER;
            long guest = -1 - ThreadLocalRandom.current().nextLong(1_000_000);
            for (long[] move : new long[][] {{owner, guest}, {guest, owner}}) {
                long startNanos = System.nanoTime();
                checkCount(session.execute(trade.bind(move[0], item, move[1], item, item, getSeries(item))).wasApplied() ? 1 : 0, 1);
                nanos.add(System.nanoTime() - startNanos);
            }
        }
    });
    return nanos.size() / 15 + " trades/s, " + formatQuantiles(new ArrayList<>(nanos));
}

/** Looks up series 0 while each of its items is traded without a pause. */
String lookUpContendedSeries() {
    CompletableFuture<String> trades = CompletableFuture.supplyAsync(() -> tradeItems(SERIES_SIZE, false));
    List<Long> nanos = new ArrayList<>();
    int failureCount = 0;
    while (!trades.isDone()) {
        long startNanos = System.nanoTime();
        try {
            checkCount(session.execute("SELECT item FROM game.items WHERE series = 0").all().size(), SERIES_SIZE);
            nanos.add(System.nanoTime() - startNanos);
        } catch (DriverException e) {
            failureCount++;
        }
    }
    return trades.join() + "; lookups: " + failureCount + " failed, " + formatQuantiles(nanos);
}

void runThreads(int threadCount, IntConsumer task) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        IntStream.range(0, threadCount)
                .mapToObj(thread -> CompletableFuture.runAsync(() -> task.accept(thread), executor))
                .toList()
                .forEach(CompletableFuture::join);
    }
}

void checkCount(long actual, long expected) {
    if (actual != expected) {
        throw new IllegalStateException("got " + actual + " rows, expected " + expected);
    }
}

String formatQuantiles(List<Long> nanos) {
    Collections.sort(nanos);
    return nanos.isEmpty() ? "no answer" : "%d answers, p50 %.2f ms, p99 %.2f ms".formatted(nanos.size(), nanos.get(nanos.size() / 2) / 1e6, nanos.get(nanos.size() * 99 / 100) / 1e6);
}

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;

/**
 * Usage: java -cp 'LIB/*' SnapshotOrder.java HOST SECONDS
 *
 * <p>Two clients raise the version of both rows of a pair in one transaction, and 16 read all 10 pairs in one snapshot. A snapshot is
 * torn if a pair differs, and stale if it lacks a version that was acknowledged or read before it began.
 */
void main(String[] arguments) {
    int pairCount = 10;
    try (CqlSession session = CqlSession.builder()
            .addContactPoint(new InetSocketAddress(arguments[0], 9042))
            .withLocalDatacenter("dc1")
            .build()) {
        session.execute("CREATE KEYSPACE s WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
        session.execute("CREATE TABLE s.t (id int PRIMARY KEY, version int)");
        List<Integer> ids = IntStream.range(0, 2 * pairCount).boxed().toList();
        ids.forEach(id -> session.execute("INSERT INTO s.t (id, version) VALUES (?, 0)", id));
        PreparedStatement select = session.prepare("SELECT id, version FROM s.t WHERE id IN ?");
        PreparedStatement update = session.prepare(
                "BEGIN BATCH UPDATE s.t SET version = ? WHERE id = ? IF version < ?; UPDATE s.t SET version = ? WHERE id = ?; APPLY BATCH");
        AtomicInteger lastVersion = new AtomicInteger();
        AtomicIntegerArray knownVersions = new AtomicIntegerArray(pairCount);
        Supplier<String> write = () -> {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(60_000_000));
            int pair = ThreadLocalRandom.current().nextInt(pairCount);
            int version = lastVersion.incrementAndGet();
            session.execute(update.bind(version, pair, version, version, pair + pairCount));
            knownVersions.accumulateAndGet(pair, version, Math::max);
            return "write ok";
        };
        Supplier<String> read = () -> {
            int[] minVersions = IntStream.range(0, pairCount).map(knownVersions::get).toArray();
            int[] versions = new int[2 * pairCount];
            session.execute(select.bind(ids)).forEach(row -> versions[row.getInt(0)] = row.getInt(1));
            for (int pair = 0; pair < pairCount; pair++) {
                if (versions[pair] != versions[pair + pairCount]) {
                    return "snapshot torn";
                } else if (versions[pair] < minVersions[pair]) {
                    return "snapshot stale";
                }
                knownVersions.accumulateAndGet(pair, versions[pair], Math::max);
            }
            return "snapshot ok";
        };
        Map<String, Integer> counts = new ConcurrentSkipListMap<>();
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[1]));
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            IntStream.range(0, 18).mapToObj(index -> index < 2 ? write : read).forEach(operation -> executor.execute(() -> {
                while (System.nanoTime() < endNanos) {
                    try {
                        counts.merge(operation.get(), 1, Integer::sum);
                    } catch (DriverException e) {
                        counts.merge(e.getClass().getSimpleName(), 1, Integer::sum);
                    }
                }
            }));
        }
        IO.println(counts);
    }
}

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.metadata.NodeState;
import com.datastax.oss.driver.api.core.metadata.TokenMap;

/**
 * Usage: java -cp 'LIB/*' LostMajority.java HOST TRANSFERS_PER_SECOND PID...
 *
 * <p>Runs transfers among 512 keys with a Zipf distribution, and kills the given nodes of a local cluster after 10 s. Then prints the keys that have a
 * majority and cannot be read. One is blocked directly if a transfer between it and a key without a majority failed within 100 ms of the kill.
 */
void main(String[] arguments) throws InterruptedException {
    record Transfer(int first, int second, long startNanos) {}
    int keyCount = 512;
    int rate = Integer.parseInt(arguments[1]);
    try (CqlSession session = CqlSession.builder()
            .addContactPoint(new InetSocketAddress(arguments[0], 9042))
            .withLocalDatacenter("dc1")
            .build()) {
        session.execute("CREATE KEYSPACE s WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
        session.execute("CREATE TABLE s.t (id int PRIMARY KEY, coins int)");
        PreparedStatement select = session.prepare("SELECT * FROM s.t WHERE id = ?");
        PreparedStatement update = session.prepare(
                "BEGIN BATCH UPDATE s.t SET coins = 1 WHERE id = ? IF coins != 0; UPDATE s.t SET coins = 2 WHERE id = ? IF coins != 0; APPLY BATCH");
        Queue<Transfer> failed = new ConcurrentLinkedQueue<>();
        Random random = new Random();
        long startNanos = System.nanoTime();
        long killNanos = 0;
        for (long index = 0; index < 14L * rate; index++) {
            LockSupport.parkNanos(startNanos + index * 1_000_000_000 / rate - System.nanoTime());
            int[] ids = random.doubles().mapToInt(x -> (int) Math.pow(keyCount, x)).distinct().limit(2).toArray();
            Transfer transfer = new Transfer(ids[0], ids[1], System.nanoTime());
            session.executeAsync(update.bind(ids[0], ids[1])).handle((_, error) -> error != null && failed.add(transfer));
            if (index == 10L * rate) {
                Stream.of(arguments).skip(2).forEach(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow().destroyForcibly());
                killNanos = System.nanoTime();
            }
        }
        Thread.sleep(3000);
        TokenMap tokens = session.getMetadata().getTokenMap().orElseThrow();
        IntPredicate hasMajority = id -> tokens.getReplicas("s", ByteBuffer.allocate(4).putInt(0, id)).stream()
                .filter(node -> node.getState() == NodeState.UP).count() >= 2;
        Set<Integer> directIds = new HashSet<>();
        for (Transfer transfer : failed) {
            if (Math.abs(transfer.startNanos() - killNanos) < 100_000_000 && !(hasMajority.test(transfer.first()) && hasMajority.test(transfer.second()))) {
                directIds.addAll(List.of(transfer.first(), transfer.second()));
            }
        }
        Map<Integer, CompletableFuture<Boolean>> reads = new TreeMap<>();
        IntStream.range(1, keyCount).filter(hasMajority)
                .forEach(id -> reads.put(id, session.executeAsync(select.bind(id)).handle((_, error) -> error == null).toCompletableFuture()));
        List<Integer> blockedIds = reads.keySet().stream().filter(id -> !reads.get(id).join()).toList();
        System.out.printf("%d keys have a majority; %d are blocked, %d of them not directly%n",
                reads.size(), blockedIds.size(), blockedIds.stream().filter(id -> !directIds.contains(id)).count());
    }
}

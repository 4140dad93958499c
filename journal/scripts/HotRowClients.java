import module java.base;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.*;
import com.datastax.oss.driver.api.core.cql.*;
import com.datastax.oss.driver.api.core.*;

/** Usage: HotRowClients HOST LABEL SECONDS CLIENTS cas|plain... Each write to the one row has a value of its own. */
public class HotRowClients {
    public static void main(String[] arguments) throws Exception {
        var config = DriverConfigLoader.programmaticBuilder().withInt(DefaultDriverOption.CONNECTION_MAX_REQUESTS, 2048)
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(10));
        CqlSession session = CqlSession.builder().addContactPoint(new InetSocketAddress(arguments[0], 9042)).withLocalDatacenter("dc1")
                .withClassLoader(HotRowClients.class.getClassLoader()).withConfigLoader(config.build()).build();
        session.execute("CREATE KEYSPACE IF NOT EXISTS d WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
        session.execute("CREATE TABLE IF NOT EXISTS d.t (k bigint PRIMARY KEY, v bigint)");
        var cas = session.prepare("UPDATE d.t SET v = ? WHERE k = ? IF v = ?");
        var plain = session.prepare("UPDATE d.t SET v = ? WHERE k = ?");
        AtomicLong values = new AtomicLong();
        for (String mode : List.of(arguments).subList(4, arguments.length)) {
            long key = System.nanoTime(), deadline = System.nanoTime() + Long.parseLong(arguments[2]) * 1_000_000_000L;
            session.execute(plain.bind(0L, key));
            Map<String, Integer> counts = new ConcurrentHashMap<>();
            List<Thread> clients = IntStream.range(0, Integer.parseInt(arguments[3])).mapToObj(_ -> Thread.ofVirtual().start(() -> {
                for (long seen = 0; System.nanoTime() < deadline; ) {
                    long value = values.incrementAndGet();
                    String outcome;
                    try {
                        ResultSet result = session.execute(mode.equals("cas") ? cas.bind(value, key, seen) : plain.bind(value, key));
                        outcome = result.wasApplied() ? "applied" : "lost";
                        seen = result.wasApplied() ? value : result.one().getLong("v");
                    } catch (RuntimeException e) {
                        outcome = e.getClass().getSimpleName();
                    }
                    counts.merge(outcome, 1, Integer::sum);
                }
            })).toList();
            for (Thread client : clients) client.join();
            System.out.println(arguments[1] + " " + mode + " " + new TreeMap<>(counts));
        }
        System.exit(0);
    }
}

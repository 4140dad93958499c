import com.datastax.oss.driver.api.core.*;
import com.datastax.oss.driver.api.core.config.*;
import com.datastax.oss.driver.api.core.cql.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Each thread owns a row, so each of its speculative CASes must win. Arguments: ADDRESS THREAD_COUNT SECONDS SPECULATION_DELAY_MS. */
public class SpeculativeCas {
    public static void main(String[] arguments) throws Exception {
        CqlSession session = CqlSession.builder().addContactPoint(new java.net.InetSocketAddress(arguments[0], 9042)).withLocalDatacenter("dc1")
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withString(DefaultDriverOption.SPECULATIVE_EXECUTION_POLICY_CLASS, "ConstantSpeculativeExecutionPolicy")
                        .withInt(DefaultDriverOption.SPECULATIVE_EXECUTION_MAX, 2)
                        .withDuration(DefaultDriverOption.SPECULATIVE_EXECUTION_DELAY, Duration.ofMillis(Long.parseLong(arguments[3]))).build()).build();
        for (String query : List.of("CREATE KEYSPACE IF NOT EXISTS g WITH replication = {'class':'NetworkTopologyStrategy','dc1':3}", "CREATE TABLE IF NOT EXISTS g.t (k bigint PRIMARY KEY, v int)"))
            session.execute(SimpleStatement.newInstance(query).setTimeout(Duration.ofSeconds(20)));
        PreparedStatement insert = session.prepare("INSERT INTO g.t (k, v) VALUES (?, 1) IF NOT EXISTS");
        var counts = new ConcurrentHashMap<String, Integer>();
        long deadline = System.nanoTime() + Long.parseLong(arguments[2]) * 1_000_000_000L;
        List<Thread> threads = new ArrayList<>();
        for (int index = 0; index < Integer.parseInt(arguments[1]); index++) threads.add(Thread.ofPlatform().start(() -> {
            while (System.nanoTime() < deadline) {
                String outcome;
                try { outcome = session.execute(insert.bind(ThreadLocalRandom.current().nextLong()).setIdempotent(true)).wasApplied() ? "applied" : "WRONG"; }
                catch (RuntimeException error) { outcome = error.getClass().getSimpleName(); }
                counts.merge(outcome, 1, Integer::sum);
            }
        }));
        for (Thread thread : threads) thread.join();
        System.out.println(List.of(arguments) + " " + counts);
        System.exit(counts.containsKey("WRONG") ? 1 : 0);
    }
}

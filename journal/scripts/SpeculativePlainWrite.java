import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.*;
import com.datastax.oss.driver.api.core.cql.*;
import com.datastax.oss.driver.api.core.metadata.Node;
import module java.base;

/**
 * Usage: java -cp 'LIB/*' SpeculativePlainWrite.java HOST, on three nodes after 'cluster disk-delay --all --ms 10'.
 *
 * <p>Counts the plain writes without a request ID that apply twice, around another client's write. One I/O thread of the speculating driver stalls,
 * as under a lack of CPU time, so that it handles the first response after the challenge of the second copy.
 */
final class SpeculativePlainWrite {
    static void main(String[] arguments) throws InterruptedException {
        DriverConfigLoader speculation = DriverConfigLoader.programmaticBuilder()
                .withString(DefaultDriverOption.SPECULATIVE_EXECUTION_POLICY_CLASS, "ConstantSpeculativeExecutionPolicy").withInt(DefaultDriverOption.SPECULATIVE_EXECUTION_MAX, 2)
                .withDuration(DefaultDriverOption.SPECULATIVE_EXECUTION_DELAY, Duration.ofMillis(100)).withInt(DefaultDriverOption.NETTY_IO_SIZE, 8).build();
        InetSocketAddress address = new InetSocketAddress(arguments[0], 9042);
        try (CqlSession speculating = CqlSession.builder().addContactPoint(address).withLocalDatacenter("dc1").withConfigLoader(speculation).build();
                CqlSession other = CqlSession.builder().addContactPoint(address).withLocalDatacenter("dc1").build()) {
            for (String cql : List.of("CREATE KEYSPACE IF NOT EXISTS s WITH replication = {'class': 'NetworkTopologyStrategy'}", "CREATE TABLE IF NOT EXISTS s.t (id uuid PRIMARY KEY, value int)")) {
                other.execute(SimpleStatement.newInstance(cql).setTimeout(Duration.ofSeconds(20)));
            }
            PreparedStatement write = speculating.prepare("UPDATE s.t SET value = 1 WHERE id = ?");
            Node stalledNode = speculating.getMetadata().getNodes().values().iterator().next();
            int overwrittenCount = 0;
            int revivedCount = 0;
            for (int index = 0; index < 30; index++) {
                UUID id = UUID.randomUUID();
                IntSupplier readValue = () -> other.execute("SELECT value FROM s.t WHERE id = " + id).all().stream().mapToInt(row -> row.getInt(0)).sum();
                CompletableFuture<?> result = speculating.executeAsync(write.bind(id).setIdempotent(true)).toCompletableFuture();
                speculating.executeAsync(SimpleStatement.newInstance("SELECT value FROM s.t WHERE id = " + UUID.randomUUID()).setNode(stalledNode)).thenRun(() -> LockSupport.parkNanos(400_000_000));
                Thread.sleep(50);
                if (!result.isDone() && readValue.getAsInt() == 1) {
                    other.execute("UPDATE s.t SET value = 2 WHERE id = " + id);
                    result.join();
                    overwrittenCount++;
                    revivedCount += readValue.getAsInt() == 1 ? 1 : 0;
                }
                Thread.sleep(450);
            }
            System.out.printf("Of %d writes that were read and then overwritten, %d returned%n", overwrittenCount, revivedCount);
        }
    }
}

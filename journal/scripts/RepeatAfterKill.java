import module java.base;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.*;

/** Usage: RepeatAfterKill HOST_1 HOST_3 PID_3. Deletes a row through node 3, kills that node, inserts the row and deletes it again. */
public class RepeatAfterKill {
    public static void main(String[] arguments) throws Exception {
        CqlSession session = CqlSession.builder().addContactPoint(new InetSocketAddress(arguments[0], 9042)).withLocalDatacenter("dc1").build();
        for (String text : List.of("CREATE KEYSPACE e WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}", "CREATE TABLE e.t (k int PRIMARY KEY, v int)"))
            session.execute(SimpleStatement.newInstance(text).setTimeout(Duration.ofSeconds(20)));
        for (int key = 100; key < 400; key++) session.execute("INSERT INTO e.t (k, v) VALUES (?, 0)", key);
        SimpleStatement deletion = SimpleStatement.newInstance("DELETE FROM e.t WHERE k = ?", 1);
        session.execute(deletion.setNode(session.getMetadata().findNode(new InetSocketAddress(arguments[1], 9042)).orElseThrow()));
        Thread.sleep(200);
        ProcessHandle.of(Long.parseLong(arguments[2])).orElseThrow().destroyForcibly();
        Thread.sleep(300);
        session.execute("INSERT INTO e.t (k, v) VALUES (?, 5)", 1);
        long startNanos = System.nanoTime();
        try {
            session.execute(deletion);
            System.out.println("deleted in " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
        } catch (RuntimeException e) {
            System.out.println(e);
        }
        System.exit(0);
    }
}

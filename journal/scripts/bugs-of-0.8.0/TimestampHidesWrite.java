import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.*;
import java.net.InetSocketAddress;

/** One thread, one request at a time, no fault. Writes 'alice', then 'bob' with a timestamp of the application, then 'alice', and reads. */
public class TimestampHidesWrite {
    static final int ROUND_COUNT = 100;

    public static void main(String[] arguments) {
        boolean isControl = "1".equals(System.getenv("CONTROL"));
        long leadMicros = 1000 * Long.parseLong(arguments[1]);
        CqlSession session = CqlSession.builder().addContactPoint(new InetSocketAddress(arguments[0], 9042)).withLocalDatacenter("dc1").withKeyspace("ks").build();
        PreparedStatement update = session.prepare("UPDATE items SET owner = ? WHERE item = ?");
        PreparedStatement select = session.prepare("SELECT owner FROM items WHERE item = ?");
        int lostCount = 0, errorCount = 0;
        for (int item = 1; item <= ROUND_COUNT; item++) {
            try {
                session.execute(update.bind("alice", item));
                BoundStatement second = update.bind("bob", item);
                session.execute(isControl ? second : second.setQueryTimestamp(1000 * System.currentTimeMillis() + leadMicros));
                session.execute(update.bind("alice", item));
                lostCount += session.execute(select.bind(item)).one().getString(0).equals("alice") ? 0 : 1;
            } catch (RuntimeException error) {
                errorCount++;
            }
        }
        if (errorCount > ROUND_COUNT / 2 && lostCount == 0) {
            System.exit(2);
        }
        System.out.printf("result %b %d of %d acknowledged writes were not stored; %d rounds with an error were discarded%n",
                lostCount > 0, lostCount, ROUND_COUNT - errorCount, errorCount);
        System.exit(0);
    }
}

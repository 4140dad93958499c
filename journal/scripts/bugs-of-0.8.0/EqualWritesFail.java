import com.datastax.oss.driver.api.core.*;
import java.net.InetSocketAddress;
import java.util.*;
import java.util.concurrent.atomic.AtomicInteger;

/** Arguments: host, datacenter, thread count, statement with one marker for the key, session count. CONTROL=1 gives each thread its own key. */
public class EqualWritesFail {
    public static void main(String[] arguments) throws Exception {
        List<CqlSession> sessions = new ArrayList<>();
        while (sessions.size() < Integer.parseInt(arguments[4])) {
            sessions.add(CqlSession.builder().addContactPoint(new InetSocketAddress(arguments[0], 9042)).withLocalDatacenter(arguments[1]).build());
        }
        AtomicInteger requestCount = new AtomicInteger(), failureCount = new AtomicInteger();
        long endNanos = System.nanoTime() + 12_000_000_000L;
        List<Thread> threads = new ArrayList<>();
        for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
            CqlSession session = sessions.get(index % sessions.size());
            var statement = session.prepare(arguments[3]);
            int key = "1".equals(System.getenv("CONTROL")) ? index : 0;
            threads.add(Thread.ofPlatform().start(() -> {
                while (System.nanoTime() < endNanos) {
                    requestCount.incrementAndGet();
                    try {
                        session.execute(statement.bind(key));
                    } catch (com.datastax.oss.driver.api.core.servererrors.ReadTimeoutException e) {
                        failureCount.incrementAndGet();
                    } catch (DriverException e) {
                        System.out.println("other error: " + e);
                    }
                }
            }));
        }
        for (Thread thread : threads) thread.join();
        System.out.println("result " + (failureCount.get() > 0) + " " + failureCount + " of " + requestCount + " writes got ReadTimeout");
        System.exit(0);
    }
}

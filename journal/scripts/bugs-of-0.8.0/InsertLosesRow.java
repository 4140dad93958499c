import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.*;
import java.net.InetSocketAddress;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Default driver settings, no fault. After an acknowledged INSERT and no later row deletion, the row must exist. */
public class InsertLosesRow {
    static CqlSession connect(String host) {
        return CqlSession.builder().addContactPoint(new InetSocketAddress(host, 9042)).withLocalDatacenter("dc1").withKeyspace("ks").build();
    }

    public static void main(String[] arguments) throws Exception {
        boolean isControl = "1".equals(System.getenv("CONTROL"));
        CqlSession game = connect(arguments[0]), cleaner = connect(arguments[0]);
        PreparedStatement insert = game.prepare("INSERT INTO members (player, status) VALUES (?, 'joined')");
        // In the control, the UPDATE comes from the other session.
        CqlSession updater = isControl ? cleaner : game;
        PreparedStatement update = updater.prepare("UPDATE members SET status = ? WHERE player = ?");
        PreparedStatement delete = cleaner.prepare("DELETE FROM members WHERE player = ?");
        PreparedStatement clear = cleaner.prepare("DELETE status FROM members WHERE player = ?");
        PreparedStatement select = cleaner.prepare("SELECT * FROM members WHERE player = ?");
        AtomicInteger roundCount = new AtomicInteger(), lostCount = new AtomicInteger(), errorCount = new AtomicInteger();
        AtomicLong nextStatus = new AtomicLong();
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[1]));
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (int thread = 0; thread < 4; thread++) {
                executor.execute(() -> {
                    int player = ThreadLocalRandom.current().nextInt();
                    while (System.nanoTime() < deadlineNanos && lostCount.get() < 10) {
                        try {
                            cleaner.execute(delete.bind(player));
                            CompletableFuture<AsyncResultSet> insertion = game.executeAsync(insert.bind(player)).toCompletableFuture();
                            List<CompletableFuture<AsyncResultSet>> updates = new ArrayList<>();
                            while (!insertion.isDone() && updates.size() < 20) {
                                Thread.sleep(1);
                                updates.add(updater.executeAsync(update.bind("s" + nextStatus.incrementAndGet(), player)).toCompletableFuture());
                            }
                            insertion.join();
                            updates.forEach(CompletableFuture::join);
                            cleaner.execute(clear.bind(player));
                            roundCount.incrementAndGet();
                            if (cleaner.execute(select.bind(player)).one() == null) {
                                lostCount.incrementAndGet();
                                System.out.println("The row of player " + player + " is absent after an acknowledged INSERT");
                            }
                        } catch (Exception error) {
                            errorCount.incrementAndGet();
                            player = ThreadLocalRandom.current().nextInt();
                        }
                    }
                });
            }
        }
        System.out.printf("result %b %d of %d acknowledged INSERTs left no row; %d rounds with an error were discarded%n",
                lostCount.get() > 0, lostCount.get(), roundCount.get(), errorCount.get());
        System.exit(0);
    }
}

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.*;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import java.net.InetSocketAddress;
import java.util.*;
import java.util.concurrent.*;

/** Default driver settings, no fault. Usage: OvertakenWrite.java unique|feed HOST. A repeated UPDATE races with other UPDATEs of its column. */
public class OvertakenWrite {
    static final int ROUND_COUNT = 150;
    static CqlSession game, other, updater;
    static PreparedStatement concurrentUpdate;
    static long nextValue;

    static CqlSession connect(String host) {
        return CqlSession.builder().addContactPoint(new InetSocketAddress(host, 9042)).withLocalDatacenter("dc1").withKeyspace("ks").build();
    }

    /** Returns false if write was refused as a duplicate of a unique value. Any other error ends the program. */
    static boolean executeConcurrently(BoundStatement write, int player) throws InterruptedException {
        CompletableFuture<AsyncResultSet> response = game.executeAsync(write).toCompletableFuture();
        List<CompletableFuture<AsyncResultSet>> updates = new ArrayList<>();
        while (!response.isDone() && updates.size() < 30) {
            Thread.sleep(1);
            updates.add(updater.executeAsync(concurrentUpdate.bind("other" + nextValue++, player)).toCompletableFuture());
        }
        updates.forEach(CompletableFuture::join);
        try {
            response.join();
            return true;
        } catch (CompletionException error) {
            if (error.getCause() instanceof InvalidQueryException) {
                return false;
            }
            throw error;
        }
    }

    public static void main(String[] arguments) {
        try {
            runRounds(arguments[0].equals("unique"), arguments[1]);
        } catch (Exception error) {
            error.printStackTrace();
            System.exit(2);
        }
        System.exit(0);
    }

    static void runRounds(boolean isUnique, String host) throws Exception {
        game = connect(host);
        other = connect(host);
        updater = "1".equals(System.getenv("CONTROL")) ? other : game;
        String text = "UPDATE players SET name = ? WHERE player = ?";
        PreparedStatement update = game.prepare(text), otherUpdate = other.prepare(text);
        concurrentUpdate = updater == game ? update : otherUpdate;
        int acknowledgedCount = 0;
        for (int player = 1; player <= ROUND_COUNT; player++) {
            String name = "name" + player;
            game.execute(update.bind(name, player));
            other.execute(otherUpdate.bind("reset" + player, player));
            if (isUnique) {
                other.execute(otherUpdate.bind(name, -player));
            }
            boolean isAcknowledged = executeConcurrently(update.bind(name, player), player);
            acknowledgedCount += isAcknowledged ? 1 : 0;
            if (isUnique && other.execute("SELECT player FROM players WHERE name = ?", name).one().getInt(0) != -player) {
                throw new IllegalStateException("Player " + -player + " has lost " + name);
            }
        }
        System.out.printf("result %b %d of %d repeated UPDATEs were acknowledged%s%n", acknowledgedCount > 0, acknowledgedCount, ROUND_COUNT,
                isUnique ? ", although another row owned the unique value before, during and after each" : "");
    }
}

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.*;
import java.net.InetSocketAddress;
import java.util.*;
import java.util.concurrent.*;

/** Default driver settings, no fault. After an acknowledged deletion of sequence < 256, row 100 must be absent. */
public class DeleteKeepsRows {
    static final int ROUND_COUNT = 200;

    static CqlSession connect(String host) {
        return CqlSession.builder().addContactPoint(new InetSocketAddress(host, 9042)).withLocalDatacenter("dc1").withKeyspace("ks").build();
    }

    public static void main(String[] arguments) {
        int smallBound = "1".equals(System.getenv("CONTROL")) ? 32 : 31;
        CqlSession game = connect(arguments[0]), other = connect(arguments[0]);
        PreparedStatement delete = game.prepare("DELETE FROM mail WHERE player = ? AND sequence < ?");
        int keptCount = 0, errorCount = 0;
        for (int player = 1; player <= ROUND_COUNT; player++) {
            try {
                game.execute(delete.bind(player, 256));
                other.execute("INSERT INTO mail (player, sequence, item) VALUES (?, 100, 'sword')", player);
                CompletableFuture<AsyncResultSet> response = game.executeAsync(delete.bind(player, 256)).toCompletableFuture();
                List<CompletableFuture<AsyncResultSet>> smallDeletions = new ArrayList<>();
                while (!response.isDone() && smallDeletions.size() < 30) {
                    Thread.sleep(1);
                    smallDeletions.add(game.executeAsync(delete.bind(player, smallBound)).toCompletableFuture());
                }
                response.join();
                smallDeletions.forEach(CompletableFuture::join);
                keptCount += other.execute("SELECT item FROM mail WHERE player = ? AND sequence = 100", player).one() == null ? 0 : 1;
            } catch (Exception error) {
                errorCount++;
            }
        }
        if (errorCount > ROUND_COUNT / 2) {
            System.exit(2);
        }
        System.out.printf("result %b Row 100 survived %d of %d acknowledged deletions of sequence < 256; %d rounds with an error were discarded%n",
                keptCount > 0, keptCount, ROUND_COUNT - errorCount, errorCount);
        System.exit(0);
    }
}

import io.rondo.feed.ChangeEvent;
import io.rondo.feed.ChangeFeed;
import io.rondo.feed.FeedOptions;
import io.rondo.feed.Transaction;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Prints each request that has created or destroyed coins. Its arguments are the archive's location and a table with the column {@code coins}. */
public final class CoinAudit {
    private CoinAudit() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        long supplyChange = 0;
        try (ChangeFeed feed = ChangeFeed.open(new FeedOptions(arguments[0], Set.of(arguments[1])), null)) {
            for (List<Transaction> batch = feed.readBatch(); !batch.isEmpty(); batch = feed.readBatch()) {
                for (Transaction transaction : batch) {
                    long difference = transaction.events().stream().mapToLong(CoinAudit::computeDifference).sum();
                    if (difference != 0) {
                        System.out.printf("%s request %s: %+d%n", transaction.commitTime(), transaction.requestId(), difference);
                    }
                    supplyChange += difference;
                }
            }
        }
        System.out.println("Change of the supply: " + supplyChange);
    }

    private static long computeDifference(ChangeEvent event) {
        return switch (event) {
            case ChangeEvent.RowChange row -> (row.after() == null ? 0 : row.after().getLong("coins")) - (row.before() == null ? 0 : row.before().getLong("coins"));
            case ChangeEvent.SchemaChange change when change.kind() == ChangeEvent.SchemaChange.Kind.CREATE || change.kind() == ChangeEvent.SchemaChange.Kind.ALTER -> 0;
            default -> throw new IllegalStateException("an unknown number of coins was destroyed by " + event);
        };
    }
}

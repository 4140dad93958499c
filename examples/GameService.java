import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rondo.client.RondoClient;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Wallets, trades and a limited-edition drop. Each change is one request, applied at most once and never in part. */
public final class GameService {
    private static final List<String> SCHEMA = List.of(
            "CREATE KEYSPACE IF NOT EXISTS game WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}",
            "CREATE TABLE IF NOT EXISTS game.wallets (player uuid PRIMARY KEY, coins bigint)",
            "CREATE TABLE IF NOT EXISTS game.inventory (player uuid, item uuid, PRIMARY KEY (player, item))",
            "CREATE TABLE IF NOT EXISTS game.drops (id uuid PRIMARY KEY, stock int)");

    private final RondoClient client;
    private final PreparedStatement insertWallet, selectCoins, selectItems, insertDrop, purchase, trade;

    GameService(CqlSession session, RondoClient client) {
        this.client = client;
        SCHEMA.forEach(session::execute);
        insertWallet = session.prepare("INSERT INTO game.wallets (player, coins) VALUES (?, ?) IF NOT EXISTS");
        selectCoins = session.prepare("SELECT coins FROM game.wallets WHERE player = ?");
        selectItems = session.prepare("SELECT item FROM game.inventory WHERE player = ?");
        insertDrop = session.prepare("INSERT INTO game.drops (id, stock) VALUES (?, ?) IF NOT EXISTS");
        purchase = session.prepare("""
                BEGIN BATCH
                  UPDATE game.drops SET stock = stock - 1 WHERE id = :drop_id IF stock > 0;
                  UPDATE game.wallets SET coins = coins - :price WHERE player = :buyer IF coins >= :price;
                  INSERT INTO game.inventory (player, item) VALUES (:buyer, :item);
                APPLY BATCH""");
        trade = session.prepare("""
                BEGIN BATCH
                  DELETE FROM game.inventory WHERE player = :seller AND item = :item IF EXISTS;
                  INSERT INTO game.inventory (player, item) VALUES (:buyer, :item) IF NOT EXISTS;
                  UPDATE game.wallets SET coins = coins - :price WHERE player = :buyer IF coins >= :price;
                  UPDATE game.wallets SET coins = coins + :price WHERE player = :seller IF EXISTS;
                APPLY BATCH""");
    }

    boolean createWallet(UUID player, long coins) {
        return write(insertWallet.bind(player, coins));
    }

    long getCoins(UUID player) {
        return client.read(selectCoins.bind(player)).get(0).getLong("coins");
    }

    List<UUID> listItems(UUID player) {
        return client.read(selectItems.bind(player)).stream().map(row -> row.getUuid("item")).toList();
    }

    boolean createDrop(UUID drop, int stock) {
        return write(insertDrop.bind(drop, stock));
    }

    /** Returns false if the drop is sold out or the buyer has too few coins. */
    boolean buyFromDrop(UUID drop, UUID buyer, long price) {
        return write(bindSale(purchase, buyer, UUID.randomUUID(), price).setUuid("drop_id", drop));
    }

    /** Returns false if the seller no longer has the item or the buyer has too few coins. */
    boolean tradeItem(UUID seller, UUID buyer, UUID item, long price) {
        return write(bindSale(trade, buyer, item, price).setUuid("seller", seller));
    }

    private static BoundStatement bindSale(PreparedStatement sale, UUID buyer, UUID item, long price) {
        if (price < 0) {
            throw new IllegalArgumentException("price must not be negative, but is " + price);
        }
        return sale.bind().setUuid("buyer", buyer).setUuid("item", item).setLong("price", price);
    }

    private boolean write(BoundStatement statement) {
        return client.write(client.newWrite(statement)).applied();
    }

    /** Lets 50 players race for a drop of 10 units, and then for one winner's item. */
    public static void main(String[] arguments) {
        InetSocketAddress address = new InetSocketAddress(arguments.length > 0 ? arguments[0] : "127.0.0.1", 9042);
        try (CqlSession session = CqlSession.builder().addContactPoint(address).withLocalDatacenter("dc1").build();
                RondoClient client = RondoClient.create(session)) {
            GameService game = new GameService(session, client);
            List<UUID> players = Stream.generate(UUID::randomUUID).limit(50).toList();
            players.forEach(player -> game.createWallet(player, 100));

            UUID drop = UUID.randomUUID();
            game.createDrop(drop, 10);
            List<UUID> winners = players.parallelStream().filter(player -> game.buyFromDrop(drop, player, 30)).toList();
            System.out.println("Units sold: " + winners.size());

            UUID seller = winners.get(0);
            UUID item = game.listItems(seller).get(0);
            long tradeCount = players.parallelStream()
                    .filter(buyer -> !buyer.equals(seller) && game.tradeItem(seller, buyer, item, 50))
                    .count();
            System.out.println("Trades of one item: " + tradeCount);
            System.out.println("Coins in all wallets: " + players.stream().mapToLong(game::getCoins).sum());
        }
    }
}

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import io.rondo.client.RondoClient;
import io.rondo.client.WriteResult;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Wallets, trades, a limited-edition drop, and a market with a ledger. Each change is one request, applied at most once
 * and never in part. Constraints refuse a request that would store a negative balance or price.
 */
public final class GameService {
    private static final List<String> SCHEMA = List.of(
            "CREATE KEYSPACE IF NOT EXISTS game WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}",
            """
            CREATE TABLE IF NOT EXISTS game.wallets (
              player uuid PRIMARY KEY, coins bigint NOT NULL CHECK coins >= 0, sequence bigint)""",
            "CREATE TABLE IF NOT EXISTS game.inventory (player uuid, item uuid, PRIMARY KEY (player, item))",
            "CREATE TABLE IF NOT EXISTS game.drops (id uuid PRIMARY KEY, stock int CHECK stock >= 0)",
            """
            CREATE TABLE IF NOT EXISTS game.receipts (
              player uuid, item uuid, price bigint CHECK price >= 0, PRIMARY KEY (player, item))""",
            """
            CREATE TABLE IF NOT EXISTS game.listings (
              seller uuid, price bigint CHECK price >= 0, item uuid, PRIMARY KEY (seller, price, item))""",
            """
            CREATE TABLE IF NOT EXISTS game.ledger (
              player uuid, sequence bigint, item uuid, balance bigint, PRIMARY KEY (player, sequence))""");

    private final RondoClient client;
    private final PreparedStatement insertWallet, selectCoins, selectItems, insertDrop, purchase, trade;
    private final PreparedStatement creditWallet, insertListing, marketPurchase, selectLedger;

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
                  INSERT INTO game.receipts (player, item, price) VALUES (:buyer, :item, :price);
                APPLY BATCH""");
        trade = session.prepare("""
                BEGIN BATCH
                  DELETE FROM game.inventory WHERE player = :seller AND item = :item IF EXISTS;
                  INSERT INTO game.inventory (player, item) VALUES (:buyer, :item) IF NOT EXISTS;
                  UPDATE game.wallets SET coins = coins - :price WHERE player = :buyer IF coins >= :price;
                  UPDATE game.wallets SET coins = coins + :price WHERE player = :seller IF EXISTS;
                  INSERT INTO game.receipts (player, item, price) VALUES (:buyer, :item, :price);
                APPLY BATCH""");
        creditWallet = session.prepare("UPDATE game.wallets SET coins += ? WHERE player = ? RETURNING coins");
        insertListing = session.prepare("""
                BEGIN BATCH
                  DELETE FROM game.inventory WHERE player = :seller AND item = :item IF EXISTS;
                  INSERT INTO game.listings (seller, price, item) VALUES (:seller, :price, :item);
                APPLY BATCH""");
        marketPurchase = session.prepare("""
                BEGIN TRANSACTION
                  LET offer = (SELECT price, item FROM game.listings WHERE seller = :seller LIMIT 1);
                  LET buyer = (SELECT coins, sequence FROM game.wallets WHERE player = :buyer);
                  IF offer.price <= :max_price AND buyer.coins >= offer.price THEN
                    DELETE FROM game.listings WHERE seller = :seller AND price = offer.price AND item = offer.item;
                    INSERT INTO game.inventory (player, item) VALUES (:buyer, offer.item);
                    UPDATE game.wallets SET coins -= offer.price, sequence = coalesce(sequence, 0) + 1
                      WHERE player = :buyer;
                    UPDATE game.wallets SET coins += offer.price * 95 / 100 WHERE player = :seller;
                    INSERT INTO game.ledger (player, sequence, item, balance)
                      VALUES (:buyer, coalesce(buyer.sequence, 0) + 1, offer.item, buyer.coins - offer.price);
                  END IF
                COMMIT TRANSACTION""");
        selectLedger = session.prepare("SELECT balance FROM game.ledger WHERE player = ?");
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

    /** Returns the new balance. */
    long addCoins(UUID player, long amount) {
        WriteResult result = client.write(client.newWrite(creditWallet.bind(amount, player)));
        // An outcome that came from a status query has no rows.
        return result.rows().isEmpty() ? getCoins(player) : result.rows().get(0).getLong("coins");
    }

    /** Moves the item to the market. Returns false if the seller no longer has it. */
    boolean offerItem(UUID seller, UUID item, long price) {
        return write(insertListing.bind().setUuid("seller", seller).setUuid("item", item).setLong("price", price));
    }

    /** Buys the seller's cheapest listing. The market keeps 5%. Returns false if the buyer can pay for none. */
    boolean buyCheapestListing(UUID seller, UUID buyer, long maxPrice) {
        BoundStatement statement = marketPurchase.bind().setUuid("seller", seller).setUuid("buyer", buyer);
        return !seller.equals(buyer) && write(statement.setLong("max_price", maxPrice));
    }

    /** The balance after each of the player's market purchases, in their order. */
    List<Long> listLedgerBalances(UUID player) {
        return client.read(selectLedger.bind(player)).stream().map(row -> row.getLong("balance")).toList();
    }

    private static BoundStatement bindSale(PreparedStatement sale, UUID buyer, UUID item, long price) {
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
            runMarket(game);
        }
    }

    /** One player lists three items for 20 coins each, and another tries to buy ten at once. */
    private static void runMarket(GameService game) {
        UUID seller = UUID.randomUUID();
        UUID buyer = UUID.randomUUID();
        UUID drop = UUID.randomUUID();
        game.createWallet(seller, 0);
        game.createWallet(buyer, 30);
        System.out.println("Balance after a top-up: " + game.addCoins(buyer, 70));
        game.createDrop(drop, 3);
        while (game.buyFromDrop(drop, seller, 0)) {
            game.offerItem(seller, game.listItems(seller).get(0), 20);
        }
        IntStream.range(0, 10).parallel().forEach(attempt -> game.buyCheapestListing(seller, buyer, 25));
        System.out.println("Ledger of the buyer: " + game.listLedgerBalances(buyer));
        System.out.println("Coins of the seller: " + game.getCoins(seller));
        try {
            game.tradeItem(buyer, seller, game.listItems(buyer).get(0), -5);
        } catch (InvalidQueryException e) {
            System.out.println(e.getMessage());
        }
    }
}

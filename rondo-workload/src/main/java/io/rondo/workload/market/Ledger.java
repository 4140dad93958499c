package io.rondo.workload.market;

import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.workload.check.Violations;
import io.rondo.workload.load.Cluster;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.OperationType;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A wallet table and an inventory table in which every item costs {@link #PRICE}. A player's coins plus the price of
 * that player's items therefore never change, unless a transaction applies in part or twice.
 */
final class Ledger {
    static final long PRICE = 10;
    static final long NET_WORTH = 1_000_000_000_000L;

    /** Receives the items that an audit finds, possibly from several threads. */
    interface ItemVisitor {
        void visitItem(int player, long item, long version);
    }

    final String walletTable;
    final String inventoryTable;

    private final DataOptions data;
    private final Violations violations;

    Ledger(DataOptions data, String tablePrefix, Violations violations) {
        this.data = data;
        this.violations = violations;
        this.walletTable = "$keyspace." + tablePrefix + "_wallets";
        this.inventoryTable = "$keyspace." + tablePrefix + "_inventory";
    }

    /** Creates the tables and resets each player, either to no items or to the one item that has the player's ID. */
    void preload(Cluster cluster, boolean withItem) {
        cluster.createSchema(
                data,
                "CREATE TABLE IF NOT EXISTS " + walletTable + " (player bigint PRIMARY KEY, coins bigint)",
                "CREATE TABLE IF NOT EXISTS " + inventoryTable
                        + " (player bigint, item bigint, version bigint, PRIMARY KEY (player, item))");
        writeForEachPlayer(cluster, "clear inventories", "DELETE FROM " + inventoryTable + " WHERE player = :player");
        long coins = withItem ? NET_WORTH - PRICE : NET_WORTH;
        writeForEachPlayer(
                cluster,
                "preload wallets",
                "INSERT INTO " + walletTable + " (player, coins) VALUES (:player, " + coins + ")");
        if (withItem) {
            writeForEachPlayer(
                    cluster,
                    "preload items",
                    "INSERT INTO " + inventoryTable + " (player, item, version) VALUES (:player, :player, 0)");
        }
    }

    /** Reads every player, checks the net worth and returns the number of items. No transaction may be in flight. */
    long audit(Cluster cluster, ItemVisitor visitor) {
        AtomicLong totalItemCount = new AtomicLong();
        cluster.runAll("audit", data.playerCount(), connection -> {
            PreparedStatement selectItems =
                    connection.prepare(data, "SELECT item, version FROM " + inventoryTable + " WHERE player = ?");
            PreparedStatement selectCoins =
                    connection.prepare(data, "SELECT coins FROM " + walletTable + " WHERE player = ?");
            return player -> {
                long playerId = data.firstPlayer() + player;
                AtomicLong itemCount = new AtomicLong();
                Operation readWallet = Operation.of(OperationType.BULK_READ, selectCoins.bind(playerId), response -> {
                    checkNetWorth(playerId, response.rows(), itemCount.get());
                    totalItemCount.addAndGet(itemCount.get());
                });
                return Operation.readAllPages(
                        selectItems.bind(playerId),
                        row -> {
                            itemCount.incrementAndGet();
                            visitor.visitItem(player, row.getLong(0), row.getLong(1));
                        },
                        () -> readWallet);
            };
        });
        return totalItemCount.get();
    }

    private void checkNetWorth(long playerId, List<Row> walletRows, long itemCount) {
        long expectedCoins = NET_WORTH - PRICE * itemCount;
        if (walletRows.isEmpty()) {
            violations.add("Player " + playerId + " has no wallet");
        } else if (walletRows.getFirst().getLong(0) != expectedCoins) {
            violations.add("Player " + playerId + " has " + itemCount + " items and "
                    + walletRows.getFirst().getLong(0) + " coins, expected " + expectedCoins);
        }
    }

    private void writeForEachPlayer(Cluster cluster, String step, String cql) {
        cluster.runAll(step, data.playerCount(), connection -> {
            PreparedStatement statement = connection.prepare(data, cql);
            return player -> Operation.of(
                    OperationType.BULK_WRITE, statement.bind().setLong("player", data.firstPlayer() + player));
        });
    }
}

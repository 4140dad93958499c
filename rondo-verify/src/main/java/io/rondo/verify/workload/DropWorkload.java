package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.verify.history.Model;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Sells one hot row's stock until it runs out, then the next row's, which is twice as large. A sale is a conditional
 * decrement, or a purchase that also debits a wallet and inserts a receipt.
 */
final class DropWorkload implements Workload {
    private static final int DROP_COUNT = 16;
    private static final int BUYER_COUNT = 32;
    private static final long PRICE = 3;
    private static final String SELL = "SET stock = stock - 1, sold = sold + 1 WHERE id = :drop_id IF stock > 0;";

    private final Keyspace keyspace;
    private final String actionPrefix;
    private final long firstStock;
    private final long initialCoins;
    private final PreparedStatement insertDrop;
    private final PreparedStatement insertBuyer;
    private final PreparedStatement decrement;
    private final PreparedStatement purchase;
    private final PreparedStatement selectDrop;
    private final PreparedStatement selectBuyer;
    private final PreparedStatement selectReceipts;
    private final List<Long> drops;
    private final List<Long> buyers;
    private final AtomicInteger currentDropIndex = new AtomicInteger();

    /** @param isLasting whether the first row and the wallets outlast the run */
    DropWorkload(Keyspace keyspace, boolean isLasting) {
        actionPrefix = isLasting ? "lasting-" : "";
        firstStock = isLasting ? 100_000_000 : 50;
        initialCoins = isLasting ? 100_000_000 : 200;
        this.keyspace = keyspace;
        keyspace.createTable("drops", "stock bigint, sold bigint, PRIMARY KEY (id)");
        keyspace.createTable("buyers", "coins bigint, PRIMARY KEY (id)");
        keyspace.createTable("receipts", "receipt bigint, PRIMARY KEY (id, receipt)");
        insertDrop = keyspace.prepareStatement("INSERT INTO $.drops (id, stock, sold) VALUES (?, ?, 0)");
        insertBuyer = keyspace.prepareStatement("INSERT INTO $.buyers (id, coins) VALUES (?, ?)");
        decrement = keyspace.prepareStatement("UPDATE $.drops USING REQUEST_ID :request_id " + SELL);
        purchase = keyspace.prepareStatement("BEGIN BATCH UPDATE $.drops " + SELL + """
                  UPDATE $.buyers SET coins = coins - :price WHERE id = :buyer IF coins >= :price;
                  INSERT INTO $.receipts (id, receipt) VALUES (:buyer, :receipt);
                APPLY BATCH""");
        selectDrop = keyspace.prepareStatement("SELECT stock, sold FROM $.drops WHERE id = ?");
        selectBuyer = keyspace.prepareStatement("SELECT coins FROM $.buyers WHERE id = ?");
        selectReceipts = keyspace.prepareStatement("SELECT receipt FROM $.receipts WHERE id = ?");
        drops = keyspace.allocateIds(DROP_COUNT);
        buyers = keyspace.allocateIds(BUYER_COUNT);
    }

    @Override
    public List<Call> createSetupCalls() {
        return Stream.concat(
                        drops.stream()
                                .map(drop -> createWrite(
                                        "setup",
                                        "drops",
                                        List.of(drop),
                                        Map.of(getStockKey(drop), getInitialStock(drop)),
                                        insertDrop.bind(drop, getInitialStock(drop)))),
                        buyers.stream()
                                .map(buyer -> createWrite(
                                        "setup",
                                        "buyers",
                                        List.of(buyer),
                                        Map.of(getCoinKey(buyer), initialCoins),
                                        insertBuyer.bind(buyer, initialCoins))))
                .toList();
    }

    @Override
    public List<Call> createCalls(RandomGenerator random) {
        long drop = drops.get(Math.min(currentDropIndex.get(), DROP_COUNT - 1));
        long buyer = buyers.get(random.nextInt(BUYER_COUNT));
        return switch (random.nextInt(8)) {
            case 0 -> List.of(createDropRead(drop));
            case 1 -> createBuyerReads(buyer);
            case 2, 3, 4 -> List.of(createPurchase(drop, buyer));
            default ->
                List.of(createWrite(
                        "decrement",
                        "drops",
                        List.of(drop),
                        Map.of(getStockKey(drop), -1L, getSoldKey(drop), 1L),
                        decrement.bind().setLong("drop_id", drop)));
        };
    }

    @Override
    public List<Call> createFinalReads() {
        return Stream.concat(
                        drops.stream().map(this::createDropRead),
                        buyers.stream().flatMap(buyer -> createBuyerReads(buyer).stream()))
                .toList();
    }

    private Call createPurchase(long drop, long buyer) {
        Map<String, Long> differences = Map.of(
                getStockKey(drop), -1L, getSoldKey(drop), 1L, getCoinKey(buyer), -PRICE, getReceiptKey(buyer), 1L);
        BoundStatement statement = purchase.bind()
                .setLong("drop_id", drop)
                .setLong("buyer", buyer)
                .setLong("price", PRICE)
                .setLong("receipt", keyspace.allocateId());
        return createWrite("purchase", "drops", List.of(drop, buyer), differences, statement);
    }

    private Call createDropRead(long drop) {
        return createRead("drops", drop, Map.of(getUnitAsset(drop), getInitialStock(drop)), selectDrop, rows -> {
            Row row = rows.getFirst();
            if (row.getLong("stock") == 0) {
                currentDropIndex.accumulateAndGet(drops.indexOf(drop) + 1, Math::max);
            }
            return Map.of(getStockKey(drop), row.getLong("stock"), getSoldKey(drop), row.getLong("sold"));
        });
    }

    private List<Call> createBuyerReads(long buyer) {
        return List.of(
                createRead(
                        "buyers",
                        buyer,
                        Map.of(),
                        selectBuyer,
                        rows -> Map.of(getCoinKey(buyer), rows.getFirst().getLong("coins"))),
                createRead(
                        "receipts",
                        buyer,
                        Map.of(),
                        selectReceipts,
                        rows -> Map.of(getReceiptKey(buyer), (long) rows.size())));
    }

    private Call createRead(
            String table,
            long partition,
            Map<String, Long> totals,
            PreparedStatement statement,
            Function<List<Row>, Map<String, Long>> parser) {
        return new Call(
                keyspace.allocateId(),
                Model.BALANCE,
                actionPrefix + "read-" + table,
                table,
                List.of(partition),
                totals,
                Map.of(),
                statement.bind(partition),
                parser.andThen(Answer::createRead));
    }

    private Call createWrite(
            String action,
            String table,
            List<Long> partitions,
            Map<String, Long> differences,
            BoundStatement statement) {
        return new Call(
                keyspace.allocateId(),
                Model.BALANCE,
                actionPrefix + action,
                table,
                partitions,
                Map.of(),
                differences,
                statement,
                rows -> Answer.createWrite(Answer.isApplied(rows), Map.of()));
    }

    private long getInitialStock(long drop) {
        return firstStock << drops.indexOf(drop);
    }

    private static String getUnitAsset(long drop) {
        return "units" + drop;
    }

    private static String getStockKey(long drop) {
        return getUnitAsset(drop) + "@stock";
    }

    private static String getSoldKey(long drop) {
        return getUnitAsset(drop) + "@sold";
    }

    private static String getCoinKey(long buyer) {
        return "coins@" + buyer;
    }

    private static String getReceiptKey(long buyer) {
        return "receipts@" + buyer;
    }
}

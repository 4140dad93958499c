package io.rondo.workload.market;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rondo.workload.check.VersionChecker;
import io.rondo.workload.check.Violations;
import io.rondo.workload.load.Cluster;
import io.rondo.workload.load.Connection;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Distribution;
import io.rondo.workload.load.LoadOptions;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.OperationType;
import io.rondo.workload.load.Response;
import io.rondo.workload.load.Workload;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All clients buy from the stock in one row. */
public final class StockWorkload implements Workload {
    /** How a unit is sold. */
    public enum Shape {
        /** {@code SET stock = stock - 1 IF stock > 0}. */
        DECREMENT,
        /** A read, then {@code IF stock = ?}. It runs unchanged against Cassandra. */
        READ_CAS,
        /** The decrement, a debit of the buyer's wallet and an insert of the item, in one transaction. */
        PURCHASE
    }

    /** No player's ID. Equal keys have one token in all tables, so that player's writes would queue with the drop. */
    private static final long DROP_ID = -1;

    private static final String SELECT_STOCK = "SELECT stock FROM $keyspace.drops WHERE id = ?";
    private static final String DECREMENT_STOCK =
            "UPDATE $keyspace.drops SET stock = stock - 1 WHERE id = ? IF stock > 0";
    private static final OperationType READ = OperationType.read("read");
    private static final OperationType SALE = OperationType.conditionalWrite("sale");

    private final DataOptions data;
    private final Shape shape;
    private final Distribution distribution;
    private final long preloadedStock;
    private final boolean shared;
    private final Violations violations = new Violations();
    private final Ledger ledger;
    /** The drop's version is the number of units sold since the start of the run. */
    private final VersionChecker versions = new VersionChecker(1, _ -> "the drop", violations);

    private @Nullable StockChecker checker;
    private long initialItemCount;

    /** {@code shared} says that other generators, with other players, buy from the same row. */
    public StockWorkload(
            DataOptions data, Shape shape, Distribution distribution, long preloadedStock, boolean shared) {
        LoadOptions.requireRange("stock", preloadedStock, 0, Integer.MAX_VALUE);
        this.data = data;
        this.shape = shape;
        this.distribution = distribution;
        this.preloadedStock = preloadedStock;
        this.shared = shared;
        this.ledger = new Ledger(data, "drop", violations);
    }

    @Override
    public String getName() {
        return "drop (" + shape.name().toLowerCase(Locale.ROOT).replace('_', '-') + ")";
    }

    @Override
    public boolean needsRequestIds() {
        return shape != Shape.READ_CAS;
    }

    @Override
    public void setUp(Cluster cluster) {
        if (data.preload()) {
            cluster.createSchema(
                    data, "CREATE TABLE IF NOT EXISTS $keyspace.drops (id bigint PRIMARY KEY, stock bigint)");
            String cql = "INSERT INTO $keyspace.drops (id, stock) VALUES (?, ?)";
            cluster.runOne(
                    "preload stock",
                    connection -> Operation.of(
                            OperationType.BULK_WRITE,
                            connection.prepare(data, cql).bind(DROP_ID, preloadedStock)));
        }
        if (shape == Shape.PURCHASE && data.preload()) {
            ledger.preload(cluster, false);
        } else if (shape == Shape.PURCHASE) {
            initialItemCount = countItems(cluster);
        }
        checker = new StockChecker(readStock(cluster), violations);
    }

    @Override
    public Supplier<Operation> newOperationSource(Connection connection, SplittableRandom random) {
        return switch (shape) {
            case DECREMENT -> {
                BoundStatement decrement =
                        connection.prepare(data, DECREMENT_STOCK).bind(DROP_ID);
                yield () -> sellIfInStock(decrement);
            }
            case READ_CAS -> {
                BoundStatement select = connection.prepare(data, SELECT_STOCK).bind(DROP_ID);
                PreparedStatement update =
                        connection.prepare(data, "UPDATE $keyspace.drops SET stock = ? WHERE id = ? IF stock = ?");
                yield () -> readThenSell(select, update);
            }
            case PURCHASE -> {
                PreparedStatement purchase = connection.prepare(
                        data, """
                        BEGIN BATCH
                          %1$s;
                          UPDATE %2$s SET coins = coins - %4$s WHERE player = ? IF coins >= %4$s;
                          INSERT INTO %3$s (player, item, version) VALUES (?, ?, 0);
                        APPLY BATCH""".formatted(DECREMENT_STOCK, ledger.walletTable, ledger.inventoryTable, Ledger.PRICE));
                IntSupplier players = distribution.newSampler(data.playerCount(), random);
                yield () -> {
                    long buyer = data.firstPlayer() + players.getAsInt();
                    return sellIfInStock(purchase.bind(DROP_ID, buyer, buyer, random.nextLong()));
                };
            }
        };
    }

    @Override
    public void checkFinalState(Cluster cluster) {
        StockChecker stock = requireNonNull(checker);
        long finalStock = readStock(cluster);
        stock.checkFinalStock(finalStock, shared);
        if (shape == Shape.PURCHASE) {
            stock.checkDeliveredCount(countItems(cluster) - initialItemCount, finalStock, shared);
        }
    }

    @Override
    public Violations getViolations() {
        return violations;
    }

    /** Wallets never run out, so only the stock can make the statement's condition false. */
    private Operation sellIfInStock(BoundStatement statement) {
        StockChecker stock = requireNonNull(checker);
        boolean wasSoldOut = stock.isSoldOut();
        return Operation.of(SALE, statement, response -> {
                    if (response.applied()) {
                        stock.checkSale(wasSoldOut);
                    } else {
                        stock.recordSoldOut();
                    }
                })
                .withErrorHandler(stock::recordError);
    }

    private Operation readThenSell(BoundStatement select, PreparedStatement update) {
        StockChecker stock = requireNonNull(checker);
        long floor = versions.getFloor(0);
        return Operation.withFollowUp(READ, select, response -> {
            Long expectedStock = response.findLong(0);
            if (expectedStock == null) {
                violations.add("Read of the drop returned no stock");
                return null;
            }
            long expectedVersion = stock.getInitialStock() - expectedStock;
            versions.checkObservedVersion(0, floor, expectedVersion);
            return expectedStock <= 0
                    ? null
                    : Operation.of(
                                    SALE,
                                    update.bind(expectedStock - 1, DROP_ID, expectedStock),
                                    result -> checkCas(expectedVersion, result))
                            .withErrorHandler(stock::recordError);
        });
    }

    private void checkCas(long expectedVersion, Response response) {
        StockChecker stock = requireNonNull(checker);
        Long currentStock = response.findConditionValue();
        if (response.applied()) {
            stock.checkSale(false);
            versions.checkAppliedCas(0, expectedVersion);
        } else if (currentStock != null) {
            versions.checkRejectedCas(0, expectedVersion, stock.getInitialStock() - currentStock);
        }
    }

    private long countItems(Cluster cluster) {
        return ledger.audit(cluster, (_, _, _) -> {});
    }

    private long readStock(Cluster cluster) {
        AtomicReference<@Nullable Long> stock = new AtomicReference<>();
        cluster.runOne(
                "read stock",
                connection -> Operation.of(
                        OperationType.BULK_READ,
                        connection.prepare(data, SELECT_STOCK).bind(DROP_ID),
                        response -> stock.set(response.findLong(0))));
        Long value = stock.get();
        if (value == null) {
            throw new IllegalStateException("Keyspace " + data.keyspace() + " has no stock for drop " + DROP_ID);
        }
        return value;
    }
}

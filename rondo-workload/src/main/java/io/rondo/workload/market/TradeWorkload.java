package io.rondo.workload.market;

import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rondo.workload.check.VersionChecker;
import io.rondo.workload.check.Violations;
import io.rondo.workload.load.Cluster;
import io.rondo.workload.load.Connection;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Distribution;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.OperationType;
import io.rondo.workload.load.Workload;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Sales of an item from its owner to another player, each one conditional batch over two partitions and two tables.
 * There is one item for each player, and its version counts its sales.
 */
public final class TradeWorkload implements Workload {
    private static final OperationType TRADE = OperationType.conditionalWrite("trade");
    private static final OperationType FIND_OWNER = OperationType.read("find owner");

    private record Ownership(int player, long version) {}

    private final DataOptions data;
    private final Distribution distribution;
    private final Violations violations = new Violations();
    private final Ledger ledger;
    private final VersionChecker versions;
    private final AtomicReferenceArray<Ownership> owners;
    /** For items whose last trade has an unknown outcome, the ownership that it would have created. */
    private final Map<Integer, Ownership> possibleOwners = new ConcurrentHashMap<>();

    public TradeWorkload(DataOptions data, Distribution distribution) {
        this.data = data;
        this.distribution = distribution;
        this.ledger = new Ledger(data, "trade", violations);
        this.versions = new VersionChecker(data.playerCount(), item -> "item " + toId(item), violations);
        this.owners = new AtomicReferenceArray<>(data.playerCount());
    }

    @Override
    public String getName() {
        return "trade";
    }

    @Override
    public boolean needsRequestIds() {
        return true;
    }

    @Override
    public void setUp(Cluster cluster) {
        for (int item = 0; item < data.playerCount(); item++) {
            owners.set(item, new Ownership(item, 0));
        }
        if (data.preload()) {
            ledger.preload(cluster, true);
        } else {
            auditItems(cluster);
        }
    }

    @Override
    public Supplier<Operation> newOperationSource(Connection connection, SplittableRandom random) {
        PreparedStatement trade =
                connection.prepare(data, """
                BEGIN BATCH
                  DELETE FROM %1$s WHERE player = ? AND item = ? IF version = ?;
                  INSERT INTO %1$s (player, item, version) VALUES (?, ?, ?) IF NOT EXISTS;
                  UPDATE %2$s SET coins = coins - %3$s WHERE player = ? IF coins >= %3$s;
                  UPDATE %2$s SET coins = coins + %3$s WHERE player = ? IF EXISTS;
                APPLY BATCH""".formatted(ledger.inventoryTable, ledger.walletTable, Ledger.PRICE));
        PreparedStatement selectItem = connection.prepare(
                data, "SELECT version FROM " + ledger.inventoryTable + " WHERE player = ? AND item = ?");
        IntSupplier players = distribution.newSampler(data.playerCount(), random);
        return () -> {
            int item = players.getAsInt();
            Ownership possibleOwner = possibleOwners.remove(item);
            if (possibleOwner != null) {
                return findOwner(selectItem, item, possibleOwner);
            }
            Ownership seller = owners.get(item);
            int buyer = players.getAsInt();
            while (buyer == seller.player()) {
                buyer = players.getAsInt();
            }
            return sellItem(trade, item, seller, new Ownership(buyer, seller.version() + 1));
        };
    }

    @Override
    public void checkFinalState(Cluster cluster) {
        auditItems(cluster);
    }

    @Override
    public Violations getViolations() {
        return violations;
    }

    private Operation sellItem(PreparedStatement trade, int item, Ownership seller, Ownership buyer) {
        long itemId = toId(item);
        long sellerId = toId(seller.player());
        long buyerId = toId(buyer.player());
        return Operation.of(
                        TRADE,
                        trade.bind(
                                sellerId,
                                itemId,
                                seller.version(),
                                buyerId,
                                itemId,
                                buyer.version(),
                                buyerId,
                                sellerId),
                        response -> {
                            if (response.applied()) {
                                versions.checkAppliedCas(item, seller.version());
                                recordOwner(item, buyer);
                            }
                        })
                .withErrorHandler(mayHaveApplied -> {
                    if (mayHaveApplied) {
                        possibleOwners.putIfAbsent(item, buyer);
                    }
                });
    }

    private Operation findOwner(PreparedStatement selectItem, int item, Ownership possibleOwner) {
        return Operation.of(FIND_OWNER, selectItem.bind(toId(possibleOwner.player()), toId(item)), response -> {
                    if (response.hasRows()) {
                        recordOwner(
                                item,
                                new Ownership(
                                        possibleOwner.player(),
                                        response.rows().getFirst().getLong(0)));
                    }
                })
                .withErrorHandler(_ -> possibleOwners.putIfAbsent(item, possibleOwner));
    }

    private void recordOwner(int item, Ownership owner) {
        owners.updateAndGet(item, known -> owner.version() > known.version() ? owner : known);
    }

    /** Checks that each item exists once, and that no acknowledged trade of it is lost. */
    private void auditItems(Cluster cluster) {
        AtomicIntegerArray copyCounts = new AtomicIntegerArray(data.playerCount());
        ledger.audit(cluster, (player, itemId, version) -> {
            long index = itemId - data.firstPlayer();
            if (index < 0 || index >= data.playerCount()) {
                violations.add("Player " + toId(player) + " has item " + itemId + ", which this run does not trade");
                return;
            }
            int item = (int) index;
            copyCounts.incrementAndGet(item);
            versions.checkObservedVersion(item, versions.getFloor(item), version);
            recordOwner(item, new Ownership(player, version));
        });
        for (int item = 0; item < data.playerCount(); item++) {
            if (copyCounts.get(item) != 1) {
                violations.add("Item " + toId(item) + " is in " + copyCounts.get(item) + " inventories, expected 1");
            }
        }
    }

    private long toId(int index) {
        return data.firstPlayer() + index;
    }
}

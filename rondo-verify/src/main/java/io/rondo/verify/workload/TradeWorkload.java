package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Trades of an item for coins, over two tables and two partitions, within closed groups of players. */
final class TradeWorkload implements Workload {
    private static final int GROUP_COUNT = 4;
    private static final int GROUP_SIZE = 4;

    /** In a migration, the groups come into use one after another, so that their first requests meet the faults. */
    private static final int MIGRATED_GROUP_COUNT = 200;

    private static final int STEPS_PER_NEW_GROUP = 30;
    private static final int MIGRATED_ROWS_PER_SECOND = 16;
    private static final Map<String, String> COLUMNS_BY_TABLE = Map.of(
            "wallets", "coins bigint, PRIMARY KEY (id)", "inventory", "item bigint, kind text, PRIMARY KEY (id, item)");
    private static final long INITIAL_COINS = 100;
    private static final long MAX_PRICE = 60;

    /** Each player starts with one item, whose ID is the player's. */
    private record Group(List<Long> players) {
        String getCoinAsset() {
            return "coins" + players.getFirst();
        }

        String getCoinKey(long player) {
            return getCoinAsset() + "@" + player;
        }
    }

    private final Keyspace keyspace;
    private final PreparedStatement insertPlayer;
    private final PreparedStatement trade;
    private final PreparedStatement selectWallet;
    private final PreparedStatement selectWallets;
    private final PreparedStatement selectInventory;
    private final PreparedStatement selectInventories;
    private final List<Group> groups;
    private final Map<Long, Long> seenOwners = new ConcurrentHashMap<>();

    private int stepCount;

    /** @param isMigrated whether the players start in another keyspace, from which the tables are copied during the load */
    TradeWorkload(Keyspace keyspace, boolean isMigrated) {
        this.keyspace = keyspace;
        groups = Stream.generate(() -> new Group(keyspace.allocateIds(GROUP_SIZE)))
                .limit(isMigrated ? MIGRATED_GROUP_COUNT : GROUP_COUNT)
                .toList();
        Keyspace source = isMigrated ? keyspace.createSource() : keyspace;
        COLUMNS_BY_TABLE.forEach(source::createTable);
        insertPlayer = source.prepareStatement("""
                BEGIN BATCH
                  INSERT INTO $.wallets (id, coins) VALUES (?, ?);
                  INSERT INTO $.inventory (id, item, kind) VALUES (?, ?, 'sword');
                APPLY BATCH""");
        if (isMigrated) {
            // The source must be complete before its migration. The recorded set-up then writes the same rows again.
            groups.forEach(group -> source.executeAll(
                    group.players().stream().map(this::bindInsert).toList()));
            COLUMNS_BY_TABLE.forEach(
                    (table, columns) -> keyspace.migrateTable(table, columns, source, MIGRATED_ROWS_PER_SECOND));
        }
        trade = keyspace.prepareStatement("""
                BEGIN BATCH
                  DELETE FROM $.inventory WHERE id = :seller AND item = :item IF kind = 'sword';
                  INSERT INTO $.inventory (id, item, kind) VALUES (:buyer, :item, 'sword') IF NOT EXISTS;
                  UPDATE $.wallets SET coins = coins - :price WHERE id = :buyer IF coins >= :price;
                  UPDATE $.wallets SET coins = coins + :price WHERE id = :seller IF EXISTS;
                APPLY BATCH""");
        selectWallet = keyspace.prepareStatement("SELECT id, coins FROM $.wallets WHERE id = ?");
        selectWallets = keyspace.prepareStatement("SELECT id, coins FROM $.wallets WHERE id IN (?, ?, ?, ?)");
        selectInventory = keyspace.prepareStatement("SELECT id, item FROM $.inventory WHERE id = ?");
        selectInventories = keyspace.prepareStatement("SELECT id, item FROM $.inventory WHERE id IN (?, ?, ?, ?)");
    }

    private BoundStatement bindInsert(long player) {
        return insertPlayer.bind(player, INITIAL_COINS, player, player);
    }

    @Override
    public List<Call> createSetupCalls() {
        List<Call> calls = new ArrayList<>();
        for (Group group : groups) {
            for (long player : group.players()) {
                calls.add(createCall(
                        "setup",
                        List.of(player),
                        Map.of(),
                        Map.of(group.getCoinKey(player), INITIAL_COINS, getItemKey(player, player), 1L),
                        bindInsert(player),
                        _ -> Answer.createWrite(true, Map.of())));
            }
        }
        return calls;
    }

    @Override
    public List<Call> createCalls(RandomGenerator random) {
        int usedCount = Math.min(groups.size(), GROUP_COUNT + stepCount++ / STEPS_PER_NEW_GROUP);
        Group group = groups.get(random.nextInt(usedCount));
        long player = group.players().get(random.nextInt(GROUP_SIZE));
        return switch (random.nextInt(6)) {
            case 0 -> List.of(createWalletRead(group, List.of(player)), createInventoryRead(group, List.of(player)));
            case 1 -> List.of(createTrade(group, player, random), createWalletRead(group, group.players()));
            case 2 -> List.of(createTrade(group, player, random), createInventoryRead(group, group.players()));
            // One item is sold to two buyers at once.
            case 3 -> List.of(createTrade(group, player, random), createTrade(group, player, random));
            default -> List.of(createTrade(group, player, random));
        };
    }

    @Override
    public List<Call> createFinalReads() {
        List<Call> calls = new ArrayList<>();
        for (Group group : groups) {
            Stream.concat(Stream.of(group.players()), group.players().stream().map(List::of))
                    .forEach(players -> {
                        calls.add(createWalletRead(group, players));
                        calls.add(createInventoryRead(group, players));
                    });
        }
        return calls;
    }

    private Call createTrade(Group group, long item, RandomGenerator random) {
        long seller = seenOwners.getOrDefault(item, item);
        long buyer =
                group.players().get((group.players().indexOf(seller) + random.nextInt(1, GROUP_SIZE)) % GROUP_SIZE);
        long price = random.nextLong(1, MAX_PRICE);
        Map<String, Long> differences = Map.of(
                getItemKey(item, seller),
                -1L,
                getItemKey(item, buyer),
                1L,
                group.getCoinKey(buyer),
                -price,
                group.getCoinKey(seller),
                price);
        BoundStatement statement = trade.bind()
                .setLong("seller", seller)
                .setLong("buyer", buyer)
                .setLong("item", item)
                .setLong("price", price);
        return createCall("trade", List.of(seller, buyer), Map.of(), differences, statement, rows -> {
            if (Answer.isApplied(rows)) {
                seenOwners.put(item, buyer);
            }
            return Answer.createWrite(Answer.isApplied(rows), Map.of());
        });
    }

    private Call createWalletRead(Group group, List<Long> players) {
        boolean snapshot = players.size() == GROUP_SIZE;
        Map<String, Long> totals = snapshot ? Map.of(group.getCoinAsset(), GROUP_SIZE * INITIAL_COINS) : Map.of();
        BoundStatement statement = (snapshot ? selectWallets : selectWallet).bind(players.toArray());
        return createCall("read-wallets", players, totals, Map.of(), statement, rows -> {
            Map<String, Long> amounts = new HashMap<>();
            rows.forEach(row -> amounts.merge(group.getCoinKey(row.getLong("id")), row.getLong("coins"), Long::sum));
            if (amounts.size() != players.size()) {
                return Answer.createWithoutRows(
                        Result.MALFORMED, "expected the wallets of " + players + ", got " + amounts);
            }
            return Answer.createRead(amounts);
        });
    }

    private Call createInventoryRead(Group group, List<Long> players) {
        boolean snapshot = players.size() == GROUP_SIZE;
        Map<String, Long> totals = snapshot
                ? group.players().stream().collect(Collectors.toMap(TradeWorkload::getItemAsset, _ -> 1L))
                : Map.of();
        BoundStatement statement = (snapshot ? selectInventories : selectInventory).bind(players.toArray());
        return createCall("read-inventories", players, totals, Map.of(), statement, rows -> {
            Map<String, Long> amounts = new HashMap<>();
            group.players().forEach(item -> players.forEach(player -> amounts.put(getItemKey(item, player), 0L)));
            for (Row row : rows) {
                amounts.merge(getItemKey(row.getLong("item"), row.getLong("id")), 1L, Long::sum);
                seenOwners.put(row.getLong("item"), row.getLong("id"));
            }
            return Answer.createRead(amounts);
        });
    }

    private Call createCall(
            String action,
            List<Long> players,
            Map<String, Long> totals,
            Map<String, Long> differences,
            BoundStatement statement,
            Function<List<Row>, Answer> parser) {
        return new Call(
                keyspace.allocateId(),
                Model.BALANCE,
                action,
                "wallets",
                players,
                totals,
                differences,
                statement,
                parser);
    }

    private static String getItemAsset(long item) {
        return "item" + item;
    }

    private static String getItemKey(long item, long player) {
        return getItemAsset(item) + "@" + player;
    }
}

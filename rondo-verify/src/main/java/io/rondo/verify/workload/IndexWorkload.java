package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Trades of items, and lookups of them by indexes that are built one after another during the load. Each item has its ID in several columns, and
 * its kind in several others, so that no index is ever dropped under a query.
 */
final class IndexWorkload implements Workload {
    private static final String TABLE = "goods";
    private static final int KIND_COUNT = 16;
    private static final int ITEMS_PER_KIND = 4;
    private static final int COLUMN_PAIR_COUNT = 6;

    /** The rows that make a build last, in partitions of 100. They have the kind -1, and are never traded. */
    private static final int FILLER_PARTITION_COUNT = 60;

    private static final int FILLERS_PER_PARTITION = 100;
    private static final Duration FINAL_BUILD_TIMEOUT = Duration.ofMinutes(2);

    /** An index on {@code column}, which has the ID of an item if it is unique, and otherwise its kind. */
    private record Lookup(String column, boolean isUnique) {}

    private final Keyspace keyspace;
    private final PreparedStatement insert;
    private final PreparedStatement trade;

    /** The players who trade the items of each kind. Each starts with one, whose ID is the player's. */
    private final List<List<Long>> playersByKind;

    private final Map<Long, Long> seenOwners = new ConcurrentHashMap<>();
    private final List<Lookup> lookups = new ArrayList<>();

    /** Those of the first {@link #lookups}, whose indexes are built. */
    private final List<PreparedStatement> selects = new CopyOnWriteArrayList<>();

    private CompletableFuture<?> build = CompletableFuture.completedFuture(true);

    IndexWorkload(Keyspace keyspace) {
        this.keyspace = keyspace;
        for (int pair = 0; pair < COLUMN_PAIR_COUNT; pair++) {
            lookups.add(new Lookup("kind" + pair, false));
            lookups.add(new Lookup(pair == 0 ? "item" : "item" + pair, true));
        }
        keyspace.createTable(TABLE, joinColumns(lookup -> lookup.column() + " bigint") + ", PRIMARY KEY (id, item)");
        String insertText = "INSERT INTO $.goods (id, %s) VALUES (:buyer, %s)"
                .formatted(joinColumns(Lookup::column), joinColumns(lookup -> lookup.isUnique() ? ":item" : ":kind"));
        insert = keyspace.prepareStatement(insertText);
        trade = keyspace.prepareStatement(
                "BEGIN BATCH DELETE FROM $.goods WHERE id = :seller AND item = :item IF EXISTS; " + insertText
                        + "; APPLY BATCH");
        playersByKind = Stream.generate(() -> keyspace.allocateIds(ITEMS_PER_KIND))
                .limit(KIND_COUNT)
                .toList();
        for (long partition : keyspace.allocateIds(FILLER_PARTITION_COUNT)) {
            keyspace.executeAll(keyspace.allocateIds(FILLERS_PER_PARTITION).stream()
                    .map(item -> insert.bind()
                            .setLong("buyer", partition)
                            .setLong("item", item)
                            .setLong("kind", -1))
                    .toList());
        }
    }

    @Override
    public List<Call> createSetupCalls() {
        List<Call> calls = new ArrayList<>();
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            for (long player : playersByKind.get(kind)) {
                calls.add(createCall(
                        "setup",
                        List.of(player),
                        Map.of(),
                        Map.of(getKey(player, player), 1L),
                        insert.bind()
                                .setLong("buyer", player)
                                .setLong("item", player)
                                .setLong("kind", kind),
                        _ -> Answer.createWrite(true, Map.of())));
            }
        }
        return calls;
    }

    @Override
    public List<Call> createCalls(RandomGenerator random) {
        if (build.isDone() && selects.size() < lookups.size() && random.nextInt(50) == 0) {
            build = buildNextIndex();
        }
        // The items of the last kinds are rarely traded, so that their entries come from the build.
        int kind = (int) (KIND_COUNT * Math.pow(random.nextDouble(), 6));
        long item = playersByKind.get(kind).get(random.nextInt(ITEMS_PER_KIND));
        int builtCount = selects.size();
        if (builtCount == 0) {
            return List.of(createTrade(kind, item, random));
        }
        int lookupIndex = random.nextBoolean() ? builtCount - 1 : random.nextInt(builtCount);
        int otherKind = random.nextInt(KIND_COUNT);
        return List.of(
                createTrade(kind, item, random),
                random.nextBoolean()
                        ? createLookup(lookupIndex, kind, item)
                        : createLookup(
                                lookupIndex,
                                otherKind,
                                playersByKind.get(otherKind).getFirst()));
    }

    @Override
    public List<Call> createFinalReads() {
        long deadlineNanos = System.nanoTime() + FINAL_BUILD_TIMEOUT.toNanos();
        // An interrupted build is finished, so that its index is checked too.
        while (!build.handle((_, error) -> error == null).join() || selects.isEmpty()) {
            if (System.nanoTime() > deadlineNanos) {
                throw new IllegalStateException(
                        "index " + lookups.get(selects.size()) + " is not built after all faults have ended");
            }
            build = buildNextIndex();
        }
        List<Call> calls = new ArrayList<>();
        for (int lookupIndex = 0; lookupIndex < selects.size(); lookupIndex++) {
            boolean isUnique = lookups.get(lookupIndex).isUnique();
            for (int kind = 0; kind < KIND_COUNT; kind++) {
                for (long item : playersByKind.get(kind).subList(0, isUnique ? ITEMS_PER_KIND : 1)) {
                    calls.add(createLookup(lookupIndex, kind, item));
                }
            }
            if (!isUnique) {
                calls.add(createFillerLookup(lookupIndex));
            }
        }
        return calls;
    }

    /** After a failure, the same statement continues the build. */
    private CompletableFuture<?> buildNextIndex() {
        Lookup lookup = lookups.get(selects.size());
        return keyspace.executeAsync("CREATE %s INDEX IF NOT EXISTS ON $.goods (%s)"
                        .formatted(lookup.isUnique() ? "UNIQUE" : "", lookup.column()))
                .thenRunAsync(() -> selects.add(
                        keyspace.prepareStatement("SELECT id, item FROM $.goods WHERE " + lookup.column() + " = ?")));
    }

    private Call createTrade(int kind, long item, RandomGenerator random) {
        List<Long> players = playersByKind.get(kind);
        long seller = seenOwners.getOrDefault(item, item);
        long buyer = players.get((players.indexOf(seller) + random.nextInt(1, ITEMS_PER_KIND)) % ITEMS_PER_KIND);
        BoundStatement statement = trade.bind()
                .setLong("seller", seller)
                .setLong("buyer", buyer)
                .setLong("item", item)
                .setLong("kind", kind);
        return createCall(
                "trade",
                List.of(seller, buyer),
                Map.of(),
                Map.of(getKey(item, seller), -1L, getKey(item, buyer), 1L),
                statement,
                rows -> {
                    if (Answer.isApplied(rows)) {
                        seenOwners.put(item, buyer);
                    }
                    return Answer.createWrite(Answer.isApplied(rows), Map.of());
                });
    }

    /** Looks up {@code item} in a unique index, and otherwise its {@code kind}. */
    private Call createLookup(int lookupIndex, int kind, long item) {
        boolean isUnique = lookups.get(lookupIndex).isUnique();
        List<Long> players = playersByKind.get(kind);
        List<Long> items = isUnique ? List.of(item) : players;
        Map<String, Long> totals = items.stream().collect(Collectors.toMap(IndexWorkload::getAsset, _ -> 1L));
        return createCall(
                "lookup", players, totals, Map.of(), selects.get(lookupIndex).bind(isUnique ? item : kind), rows -> {
                    Map<String, Long> amounts = new HashMap<>();
                    items.forEach(each -> players.forEach(player -> amounts.put(getKey(each, player), 0L)));
                    for (Row row : rows) {
                        if (amounts.computeIfPresent(
                                        getKey(row.getLong("item"), row.getLong("id")), (_, amount) -> amount + 1)
                                == null) {
                            throw new IllegalStateException("a row does not have the value");
                        }
                        seenOwners.put(row.getLong("item"), row.getLong("id"));
                    }
                    return Answer.createRead(amounts);
                });
    }

    private Call createFillerLookup(int lookupIndex) {
        return createCall(
                "lookup-all",
                playersByKind.getFirst(),
                Map.of(),
                Map.of(),
                selects.get(lookupIndex).bind(-1L),
                rows -> {
                    long itemCount = rows.stream()
                            .mapToLong(row -> row.getLong("item"))
                            .distinct()
                            .count();
                    return itemCount == rows.size() && itemCount == FILLER_PARTITION_COUNT * FILLERS_PER_PARTITION
                            ? Answer.createRead(Map.of())
                            : Answer.createWithoutRows(
                                    Result.MALFORMED,
                                    "the index has " + rows.size() + " rows of " + itemCount + " untraded items");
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
                keyspace.allocateId(), Model.BALANCE, action, TABLE, players, totals, differences, statement, parser);
    }

    private String joinColumns(Function<Lookup, String> formatter) {
        return lookups.stream().map(formatter).collect(Collectors.joining(", "));
    }

    private static String getAsset(long item) {
        return "item" + item;
    }

    private static String getKey(long item, long player) {
        return getAsset(item) + "@" + player;
    }
}

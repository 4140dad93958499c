package io.rondo.simulator.application;

import static io.rondo.simulator.application.FeatureClients.decodeRows;
import static io.rondo.simulator.application.FeatureClients.hasError;

import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.driver.DriverRequest;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Trades items and claims names while their indexes are built and dropped, and checks each lookup. */
final class IndexWorkload implements FeatureWorkload {
    /** What a campaign must reach. */
    enum IndexEvent {
        LOOKUP_ANSWERED,
        LOOKUP_REFUSED_DURING_BUILD,
        DUPLICATE_REFUSED,
        BUILD_FOUND_DUPLICATES,
        UNIQUE_SNAPSHOT_CHECKED
    }

    /** The indexes are on tables of the {@link DriverWorkload}, so that its checks of resent writes cover indexed ones. */
    private static final List<String> SCHEMA = List.of(
            Market.DEFINITION,
            "CREATE TABLE game.names (id int PRIMARY KEY, name int)",
            "CREATE INDEX ON game.items (v)",
            "CREATE INDEX ON game.scratch (r)");

    private static final List<String> GOODS_INDEXES = List.of(
            "CREATE UNIQUE INDEX IF NOT EXISTS by_item ON game.goods (item)",
            "CREATE INDEX IF NOT EXISTS by_kind ON game.goods (kind)");
    private static final String NAME_INDEX = "CREATE UNIQUE INDEX IF NOT EXISTS ON game.names (name)";
    private static final String SELECT_NAMES = "SELECT name, id FROM game.names WHERE id IN (0, 1, 2, 3)";
    private static final int NAME_COUNT = 4;
    private static final int KIND_COUNT = 3;

    /** More than a page of a build, and than a chunk of a query. These items have the kind -1, and are never traded. */
    private static final int FILLER_COUNT = 2200;

    private static final long MAX_TTL_MICROS = 5_000_000;

    private static final int ITEM_COUNT = KIND_COUNT * Market.ITEMS_PER_KIND;

    private final FeatureClients clients;
    private final Cluster cluster;
    private final Environment environment;
    private final SeededRandom random;
    private final Market market;
    private final int fillerCount;
    private boolean areNamesUnique;

    IndexWorkload(FeatureClients clients) {
        this.clients = clients;
        cluster = clients.cluster;
        environment = clients.environment;
        random = clients.random;
        market = new Market(clients, KIND_COUNT, Invariant.INDEX);
        fillerCount = random.nextChance(0.1) ? FILLER_COUNT : 0;
    }

    @Override
    public void prepareTables() {
        SCHEMA.forEach(clients::executeUntilSuccess);
        clients.executeUntilSuccess("UPDATE game.names SET name = 0 WHERE id IN (0, 1)");
        for (List<Integer> row : market.listInitialRows()) {
            clients.executeUntilSuccess("INSERT INTO game.goods (owner, item, kind, version) VALUES (%d, %d, %d, %d)"
                    .formatted(row.toArray()));
        }
        if (fillerCount > 0) {
            clients.executeUntilSuccess(IntStream.range(ITEM_COUNT, ITEM_COUNT + fillerCount)
                    .mapToObj(String::valueOf)
                    .collect(Collectors.joining(
                            ", ", "UPDATE game.goods SET kind = -1, version = 0 WHERE owner = -1 AND item IN (", ")")));
        }
    }

    @Override
    public void start(int requestCount, long durationMicros) {
        long endMicros = environment.getNowMicros() + durationMicros;
        for (int count = 0; count < requestCount; count++) {
            environment.queue().schedule(random.nextLong(durationMicros), this::sendRequest);
        }
        for (String definition : GOODS_INDEXES) {
            environment
                    .queue()
                    .schedule(random.nextLong(durationMicros / 2), () -> clients.sendAsOperator(definition, _ -> {}));
            if (random.nextChance(0.3)) {
                String drop = "DROP INDEX IF EXISTS game." + (definition.contains("by_item") ? "by_item" : "by_kind");
                environment
                        .queue()
                        .schedule(
                                random.nextLong(durationMicros),
                                () -> clients.sendAsOperator(drop, _ -> clients.sendAsOperator(definition, _ -> {})));
            }
        }
        environment.queue().schedule(random.nextLogUniform(1, durationMicros), () -> createNameIndex(endMicros));
    }

    /** Builds the remaining indexes, and compares them with the rows. */
    @Override
    public void checkHealedCluster() {
        clients.awaitRequests();
        environment
                .queue()
                .runFor(MAX_TTL_MICROS + environment.parameters().settings().requestTimeoutMicros());
        GOODS_INDEXES.forEach(clients::executeUntilSuccess);
        for (int item = 0; item < ITEM_COUNT; item++) {
            market.expectItems(List.of(item)).accept(clients.executeUntilSuccess(Market.SELECT + "item = " + item));
        }
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            market.expectItems(Market.listItems(kind))
                    .accept(clients.executeUntilSuccess(Market.SELECT + "kind = " + kind));
        }
        DriverRequest count =
                clients.executeUntilSuccess("SELECT CAST(count(*) AS int) FROM game.goods WHERE kind = -1");
        Invariant.INDEX.require(
                decodeRows(count).equals(List.of(List.of(fillerCount))),
                "%d rows are counted as %s",
                fillerCount,
                decodeRows(count));
        checkNameIndex();
    }

    private void checkNameIndex() {
        List<List<Integer>> rows = decodeRows(clients.executeUntilSuccess(SELECT_NAMES));
        DriverRequest creation = clients.executeUntil(
                NAME_INDEX, request -> request.isSuccessful() || hasError(request, "because of duplicates"));
        Invariant.INDEX.require(creation.isSuccessful() == areUnique(rows), "on the names %s, %s", rows, creation);
        for (int name = 0; name < NAME_COUNT && creation.isSuccessful(); name++) {
            int expectedName = name;
            List<List<Integer>> found =
                    decodeRows(clients.executeUntilSuccess("SELECT name, id FROM game.names WHERE name = " + name));
            Invariant.INDEX.require(
                    found.equals(rows.stream()
                            .filter(row -> row.getFirst() == expectedName)
                            .toList()),
                    "name %d gives %s of %s",
                    name,
                    found,
                    rows);
        }
    }

    private void createNameIndex(long endMicros) {
        clients.sendAsOperator(NAME_INDEX, request -> {
            areNamesUnique = request.isSuccessful();
            cluster.countEvent(IndexEvent.BUILD_FOUND_DUPLICATES, hasError(request, "because of duplicates") ? 1 : 0);
            if (!areNamesUnique && environment.getNowMicros() + FeatureClients.RETRY_MICROS < endMicros) {
                environment.queue().schedule(FeatureClients.RETRY_MICROS, () -> createNameIndex(endMicros));
            }
        });
    }

    private void sendRequest() {
        // The items of the last kind are rarely traded, so that their entries come from the build.
        int item = random.nextInt(random.nextChance(0.97) ? ITEM_COUNT - Market.ITEMS_PER_KIND : ITEM_COUNT);
        int id = random.nextInt(NAME_COUNT);
        switch (random.nextInt(10)) {
            case 0, 1, 2 -> market.tradeItem(item, random.nextInt(8));
            case 3 -> lookUpItems("item = ?", item, List.of(item));
            case 4, 5 -> {
                int kind = random.nextInt(KIND_COUNT);
                lookUpItems("kind = ?", kind, Market.listItems(kind));
            }
            case 6, 7 ->
                clients.send(
                        "UPDATE game.names USING TTL ? SET name = ? WHERE id = ?",
                        List.of(random.nextInt(2), random.nextInt(NAME_COUNT), id),
                        request -> cluster.countEvent(
                                IndexEvent.DUPLICATE_REFUSED, hasError(request, "violates the unique index") ? 1 : 0));
            case 8 -> clients.send("DELETE FROM game.names WHERE id = ?", List.of(id), _ -> {});
            default -> checkNames();
        }
    }

    private void lookUpItems(String relation, int value, List<Integer> expectedItems) {
        clients.send(
                Market.SELECT + relation,
                List.of(value),
                market.expectItems(expectedItems).andThen(request -> {
                    cluster.countEvent(
                            IndexEvent.LOOKUP_REFUSED_DURING_BUILD, hasError(request, "still being built") ? 1 : 0);
                    cluster.countEvent(IndexEvent.LOOKUP_ANSWERED, request.isSuccessful() ? 1 : 0);
                }));
    }

    private void checkNames() {
        boolean mustBeUnique = areNamesUnique;
        clients.send(SELECT_NAMES, List.of(), request -> {
            if (mustBeUnique && request.isSuccessful()) {
                cluster.countEvent(IndexEvent.UNIQUE_SNAPSHOT_CHECKED, 1);
                Invariant.INDEX.require(areUnique(decodeRows(request)), "the unique names are %s", decodeRows(request));
            }
        });
    }

    private static boolean areUnique(List<List<Integer>> rows) {
        return rows.stream().map(List::getFirst).distinct().count() == rows.size();
    }
}

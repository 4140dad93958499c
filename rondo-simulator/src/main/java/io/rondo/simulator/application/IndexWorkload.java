package io.rondo.simulator.application;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.response.result.Rows;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.driver.Call;
import io.rondo.simulator.driver.DriverRequest;
import io.rondo.simulator.driver.DriverSession;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Trades items and claims names while their indexes are built and dropped, and checks each lookup. The checks use only what clients see. */
final class IndexWorkload {
    /** What a campaign must reach. */
    enum IndexEvent {
        LOOKUP_ANSWERED,
        LOOKUP_REFUSED_DURING_BUILD,
        DUPLICATE_REFUSED,
        BUILD_FOUND_DUPLICATES,
        UNIQUE_SNAPSHOT_CHECKED
    }

    /** The indexes are on tables of the {@link DriverWorkload}, so that its checks of resent writes cover indexed ones. */
    static final List<String> SCHEMA = List.of(
            "CREATE TABLE game.goods (owner int, item int, kind int, version int, PRIMARY KEY (owner, item))",
            "CREATE TABLE game.names (id int PRIMARY KEY, name int)",
            "CREATE INDEX ON game.items (v)",
            "CREATE INDEX ON game.scratch (r)");

    private static final List<String> GOODS_INDEXES = List.of(
            "CREATE UNIQUE INDEX IF NOT EXISTS by_item ON game.goods (item)",
            "CREATE INDEX IF NOT EXISTS by_kind ON game.goods (kind)");
    private static final String NAME_INDEX = "CREATE UNIQUE INDEX IF NOT EXISTS ON game.names (name)";
    private static final String SELECT_GOODS = "SELECT item, owner, version FROM game.goods WHERE ";
    private static final String SELECT_NAMES = "SELECT name, id FROM game.names WHERE id IN (0, 1, 2, 3)";
    private static final int NAME_COUNT = 4;
    private static final int ITEMS_PER_KIND = 4;
    private static final int KIND_COUNT = 3;
    private static final int OWNER_COUNT = 20;

    /** More than a page of a build, and than a chunk of a query. These items have the kind -1, and are never traded. */
    private static final int FILLER_COUNT = 2200;

    private static final long RETRY_MICROS = 500_000;
    private static final long MAX_TTL_MICROS = 5_000_000;

    /** The state of an item in the latest answer. Its version counts its trades. */
    private record Item(int owner, int version) {}

    private final Cluster cluster;
    private final Environment environment;
    private final SeededRandom random;
    private final List<DriverSession> sessions;
    private final DriverSession operatorSession;
    private final Item[] items = new Item[KIND_COUNT * ITEMS_PER_KIND];
    private final int fillerCount;
    private int pendingCount;
    private boolean areNamesUnique;

    IndexWorkload(Cluster cluster, List<DriverSession> sessions, DriverSession operatorSession) {
        this.cluster = cluster;
        this.sessions = sessions;
        this.operatorSession = operatorSession;
        environment = cluster.getEnvironment();
        random = environment.random().split();
        fillerCount = random.nextChance(0.1) ? FILLER_COUNT : 0;
    }

    void insertItems() {
        executeUntilSuccess("UPDATE game.names SET name = 0 WHERE id IN (0, 1)");
        for (int item = 0; item < items.length; item++) {
            items[item] = new Item(item, 0);
            executeUntilSuccess("INSERT INTO game.goods (owner, item, kind, version) VALUES (%d, %d, %d, 0)"
                    .formatted(item, item, item / ITEMS_PER_KIND));
        }
        if (fillerCount > 0) {
            executeUntilSuccess(IntStream.range(items.length, items.length + fillerCount)
                    .mapToObj(String::valueOf)
                    .collect(Collectors.joining(
                            ", ", "UPDATE game.goods SET kind = -1, version = 0 WHERE owner = -1 AND item IN (", ")")));
        }
    }

    void start(int requestCount, long durationMicros) {
        long endMicros = environment.getNowMicros() + durationMicros;
        for (int count = 0; count < requestCount; count++) {
            environment.queue().schedule(random.nextLong(durationMicros), this::sendRequest);
        }
        for (String definition : GOODS_INDEXES) {
            environment
                    .queue()
                    .schedule(
                            random.nextLong(durationMicros / 2),
                            () -> execute(operatorSession, Call.ofText(definition), _ -> {}));
            if (random.nextChance(0.3)) {
                String drop = "DROP INDEX IF EXISTS game." + (definition.contains("by_item") ? "by_item" : "by_kind");
                environment
                        .queue()
                        .schedule(
                                random.nextLong(durationMicros),
                                () -> execute(
                                        operatorSession,
                                        Call.ofText(drop),
                                        _ -> execute(operatorSession, Call.ofText(definition), _ -> {})));
            }
        }
        environment.queue().schedule(random.nextLogUniform(1, durationMicros), () -> createNameIndex(endMicros));
    }

    /** Builds the remaining indexes, and compares them with the rows. Call once all faults have ended. */
    void checkHealedCluster() {
        awaitRequests();
        environment
                .queue()
                .runFor(MAX_TTL_MICROS + environment.parameters().settings().requestTimeoutMicros());
        GOODS_INDEXES.forEach(this::executeUntilSuccess);
        for (int item = 0; item < items.length; item++) {
            checkItems(List.of(item), items.clone(), executeUntilSuccess(SELECT_GOODS + "item = " + item));
        }
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            checkItems(listItems(kind), items.clone(), executeUntilSuccess(SELECT_GOODS + "kind = " + kind));
        }
        DriverRequest count = executeUntilSuccess("SELECT CAST(count(*) AS int) FROM game.goods WHERE kind = -1");
        Invariant.INDEX.require(
                decodeRows(count).equals(List.of(List.of(fillerCount))),
                "%d rows are counted as %s",
                fillerCount,
                decodeRows(count));
        checkNameIndex();
    }

    private void checkNameIndex() {
        List<List<Integer>> rows = decodeRows(executeUntilSuccess(SELECT_NAMES));
        DriverRequest creation = executeUntil(
                NAME_INDEX, request -> request.isSuccessful() || hasError(request, "because of duplicates"));
        Invariant.INDEX.require(creation.isSuccessful() == areUnique(rows), "on the names %s, %s", rows, creation);
        for (int name = 0; name < NAME_COUNT && creation.isSuccessful(); name++) {
            int expectedName = name;
            List<List<Integer>> found =
                    decodeRows(executeUntilSuccess("SELECT name, id FROM game.names WHERE name = " + name));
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
        execute(operatorSession, Call.ofText(NAME_INDEX), request -> {
            areNamesUnique = request.isSuccessful();
            cluster.countEvent(IndexEvent.BUILD_FOUND_DUPLICATES, hasError(request, "because of duplicates") ? 1 : 0);
            if (!areNamesUnique && environment.getNowMicros() + RETRY_MICROS < endMicros) {
                environment.queue().schedule(RETRY_MICROS, () -> createNameIndex(endMicros));
            }
        });
    }

    private void sendRequest() {
        // The items of the last kind are rarely traded, so that their entries come from the build.
        int item = random.nextInt(random.nextChance(0.97) ? items.length - ITEMS_PER_KIND : items.length);
        int id = random.nextInt(NAME_COUNT);
        switch (random.nextInt(10)) {
            case 0, 1, 2 -> tradeItem(item, random.nextInt(8));
            case 3 -> lookUpItems("item = ?", item, List.of(item));
            case 4, 5 -> {
                int kind = random.nextInt(KIND_COUNT);
                lookUpItems("kind = ?", kind, listItems(kind));
            }
            case 6, 7 ->
                send(
                        "UPDATE game.names USING TTL ? SET name = ? WHERE id = ?",
                        List.of(random.nextInt(2), random.nextInt(NAME_COUNT), id),
                        request -> cluster.countEvent(
                                IndexEvent.DUPLICATE_REFUSED, hasError(request, "violates the unique index") ? 1 : 0));
            case 8 -> send("DELETE FROM game.names WHERE id = ?", List.of(id), _ -> {});
            default -> checkNames();
        }
    }

    /** Each further trade follows at once, so that lookups keep meeting new entries. */
    private void tradeItem(int item, int furtherCount) {
        Item state = items[item];
        int buyer = (state.owner() + random.nextInt(1, OWNER_COUNT)) % OWNER_COUNT;
        send(
                "BEGIN BATCH DELETE FROM game.goods WHERE owner = ? AND item = ? IF version = ?;"
                        + " INSERT INTO game.goods (owner, item, kind, version) VALUES (?, ?, ?, ?); APPLY BATCH",
                List.of(state.owner(), item, state.version(), buyer, item, item / ITEMS_PER_KIND, state.version() + 1),
                request -> {
                    Invariant.INDEX.require(!hasError(request, "violates"), "a trade is refused: %s", request);
                    if (request.isSuccessful() && RowOperation.decodeApplied(request)) {
                        recordItem(item, new Item(buyer, state.version() + 1));
                        if (furtherCount > 0) {
                            tradeItem(item, furtherCount - 1);
                        }
                    }
                });
    }

    private void lookUpItems(String relation, int value, List<Integer> expectedItems) {
        Item[] earlierItems = items.clone();
        send(SELECT_GOODS + relation, List.of(value), request -> {
            cluster.countEvent(IndexEvent.LOOKUP_REFUSED_DURING_BUILD, hasError(request, "still being built") ? 1 : 0);
            if (request.isSuccessful()) {
                cluster.countEvent(IndexEvent.LOOKUP_ANSWERED, 1);
                checkItems(expectedItems, earlierItems, request);
            }
        });
    }

    /** @param earlierItems what had been answered before {@code lookup} was sent */
    private void checkItems(List<Integer> expectedItems, Item[] earlierItems, DriverRequest lookup) {
        List<List<Integer>> rows = decodeRows(lookup);
        Invariant.INDEX.require(
                rows.stream().map(List::getFirst).sorted().toList().equals(expectedItems),
                "%s gives %s",
                lookup.getCall(),
                rows);
        for (List<Integer> row : rows) {
            Item earlier = earlierItems[row.getFirst()];
            Item found = new Item(row.get(1), row.get(2));
            Invariant.INDEX.require(
                    found.equals(earlier) || found.version() > earlier.version(),
                    "%s gives %s after %s",
                    lookup.getCall(),
                    found,
                    earlier);
            recordItem(row.getFirst(), found);
        }
    }

    private void checkNames() {
        boolean mustBeUnique = areNamesUnique;
        send(SELECT_NAMES, List.of(), request -> {
            if (mustBeUnique && request.isSuccessful()) {
                cluster.countEvent(IndexEvent.UNIQUE_SNAPSHOT_CHECKED, 1);
                Invariant.INDEX.require(areUnique(decodeRows(request)), "the unique names are %s", decodeRows(request));
            }
        });
    }

    private void recordItem(int item, Item state) {
        if (state.version() > items[item].version()) {
            items[item] = state;
        }
    }

    private void send(String text, List<Integer> values, Consumer<DriverRequest> callback) {
        execute(
                random.choose(sessions),
                new Call(text, values, Call.Form.PREPARED, text.startsWith("SELECT")),
                callback);
    }

    private void execute(DriverSession session, Call call, Consumer<DriverRequest> callback) {
        pendingCount++;
        session.execute(call, request -> {
            pendingCount--;
            callback.accept(request);
        });
    }

    private DriverRequest executeUntilSuccess(String text) {
        return executeUntil(text, DriverRequest::isSuccessful);
    }

    private DriverRequest executeUntil(String text, Predicate<DriverRequest> isFinal) {
        long deadlineMicros =
                environment.getNowMicros() + environment.parameters().getProgressTimeoutMicros();
        List<DriverRequest> requests = new ArrayList<>();
        while (true) {
            execute(operatorSession, Call.ofText(text), requests::add);
            awaitRequests();
            if (isFinal.test(requests.getLast())) {
                return requests.getLast();
            }
            Invariant.PROGRESS.require(
                    environment.getNowMicros() < deadlineMicros, "the healthy cluster fails %s", requests.getLast());
            environment.queue().runFor(RETRY_MICROS);
        }
    }

    private void awaitRequests() {
        Invariant.PROGRESS.require(
                environment
                        .queue()
                        .runUntil(
                                () -> pendingCount == 0,
                                environment.parameters().getProgressTimeoutMicros()),
                "%d requests never end",
                pendingCount);
    }

    private static List<Integer> listItems(int kind) {
        return IntStream.range(kind * ITEMS_PER_KIND, (kind + 1) * ITEMS_PER_KIND)
                .boxed()
                .toList();
    }

    private static boolean areUnique(List<List<Integer>> rows) {
        return rows.stream().map(List::getFirst).distinct().count() == rows.size();
    }

    private static boolean hasError(DriverRequest request, String messagePart) {
        return request.findResponse() instanceof com.datastax.oss.protocol.internal.response.Error error
                && error.message.contains(messagePart);
    }

    private static List<List<Integer>> decodeRows(DriverRequest read) {
        return ((Rows) requireNonNull(read.findResponse()))
                .getData().stream()
                        .map(row -> row.stream()
                                .map(cell -> cell.getInt(cell.position()))
                                .toList())
                        .toList();
    }
}

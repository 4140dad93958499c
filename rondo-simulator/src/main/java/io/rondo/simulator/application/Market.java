package io.rondo.simulator.application;

import static io.rondo.simulator.application.FeatureClients.decodeRows;
import static io.rondo.simulator.application.FeatureClients.hasError;

import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.driver.DriverRequest;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Trades the items of the table {@code game.goods}, and checks the queries for them. The items of a kind stay among its owners. */
final class Market {
    static final String DEFINITION =
            "CREATE TABLE IF NOT EXISTS game.goods (owner int, item int, kind int, version int, PRIMARY KEY (owner, item))";
    static final String SELECT = "SELECT item, owner, version FROM game.goods WHERE ";
    static final int ITEMS_PER_KIND = 4;
    static final int OWNERS_PER_KIND = 6;

    /** The state of an item in the latest answer. Its version counts its trades. */
    private record Item(int owner, int version) {}

    private final FeatureClients clients;
    private final Invariant invariant;
    private final Item[] items;

    Market(FeatureClients clients, int kindCount, Invariant invariant) {
        this.clients = clients;
        this.invariant = invariant;
        items = new Item[kindCount * ITEMS_PER_KIND];
        Arrays.setAll(items, item -> new Item(item / ITEMS_PER_KIND * OWNERS_PER_KIND + clients.random.nextInt(3), 0));
    }

    static List<Integer> listItems(int kind) {
        return IntStream.range(kind * ITEMS_PER_KIND, (kind + 1) * ITEMS_PER_KIND)
                .boxed()
                .toList();
    }

    /** The values of the columns of each item, before any trade. */
    List<List<Integer>> listInitialRows() {
        return IntStream.range(0, items.length)
                .mapToObj(item -> List.of(items[item].owner(), item, item / ITEMS_PER_KIND, 0))
                .toList();
    }

    /** Each of the {@code furtherCount} trades follows at once, so that queries keep meeting new rows. */
    void tradeItem(int item, int furtherCount) {
        Item state = items[item];
        int kind = item / ITEMS_PER_KIND;
        int buyer =
                kind * OWNERS_PER_KIND + (state.owner() + clients.random.nextInt(1, OWNERS_PER_KIND)) % OWNERS_PER_KIND;
        clients.send(
                "BEGIN BATCH DELETE FROM game.goods WHERE owner = ? AND item = ? IF version = ?;"
                        + " INSERT INTO game.goods (owner, item, kind, version) VALUES (?, ?, ?, ?); APPLY BATCH",
                List.of(state.owner(), item, state.version(), buyer, item, kind, state.version() + 1),
                request -> {
                    invariant.require(!hasError(request, "violates"), "a trade is refused: %s", request);
                    if (request.isSuccessful() && RowOperation.decodeApplied(request)) {
                        recordItem(item, new Item(buyer, state.version() + 1));
                        if (furtherCount > 0) {
                            tradeItem(item, furtherCount - 1);
                        }
                    }
                });
    }

    /** The check of a query that is sent now. If it succeeds, it must have each of {@code expectedItems} once, and in no earlier state than any answer so far. */
    Consumer<DriverRequest> expectItems(List<Integer> expectedItems) {
        Item[] earlierItems = items.clone();
        return query -> {
            if (query.isSuccessful()) {
                checkItems(expectedItems, earlierItems, query);
            }
        };
    }

    private void checkItems(List<Integer> expectedItems, Item[] earlierItems, DriverRequest query) {
        List<List<Integer>> rows = decodeRows(query);
        invariant.require(
                rows.stream().map(List::getFirst).sorted().toList().equals(expectedItems),
                "%s gives %s",
                query.getCall(),
                rows);
        for (List<Integer> row : rows) {
            Item earlier = earlierItems[row.getFirst()];
            Item found = new Item(row.get(1), row.get(2));
            invariant.require(
                    found.equals(earlier) || found.version() > earlier.version(),
                    "%s gives %s after %s",
                    query.getCall(),
                    found,
                    earlier);
            recordItem(row.getFirst(), found);
        }
    }

    private void recordItem(int item, Item state) {
        if (state.version() > items[item].version()) {
            items[item] = state;
        }
    }
}

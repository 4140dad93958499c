package io.rondo.simulator.application;

import static io.rondo.simulator.application.FeatureClients.decodeRows;
import static io.rondo.simulator.application.FeatureClients.hasError;

import io.rondo.cql.type.Values;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.driver.DriverRequest;
import io.rondo.simulator.server.SimulatedSource;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Trades items and deletes rows from the moment at which their tables start to be copied from a {@link SimulatedSource}. */
final class MigrationWorkload implements FeatureWorkload {
    /** What a campaign must reach. */
    enum MigrationEvent {
        SNAPSHOT_CHECKED,
        SCAN_CHECKED,
        SOURCE_TOO_SLOW
    }

    private static final String LETTERS =
            "CREATE TABLE IF NOT EXISTS game.letters (owner int, id int, PRIMARY KEY (owner, id))";
    private static final int KIND_COUNT = 12;
    private static final int LETTERS_PER_OWNER = 5;
    private static final int LETTER_COUNT = 200;

    /** Lets every late import arrive. */
    private static final long SETTLING_MICROS = 6_000_000;

    private final FeatureClients clients;
    private final SeededRandom random;
    private final SimulatedSource source;
    private final Market market;
    private final List<String> definitions;
    private final BitSet sentDeletions = new BitSet();
    private final BitSet acknowledgedDeletions = new BitSet();

    MigrationWorkload(FeatureClients clients, SimulatedSource source) {
        this.clients = clients;
        this.source = source;
        random = clients.random;
        market = new Market(clients, KIND_COUNT, Invariant.MIGRATION);
        String option = " WITH migration = {'source': 'simulated', 'rows_per_second': %d}"
                .formatted(random.choose(List.of(0, 4, 16, 64)));
        definitions = List.of(Market.DEFINITION + option, LETTERS + option);
    }

    @Override
    public void prepareTables() {
        // The TTLs of the two regular columns are null.
        market.listInitialRows().forEach(row -> source.addRow("goods", Arrays.copyOf(encodeRow(row), row.size() + 2)));
        IntStream.range(0, LETTER_COUNT)
                .forEach(id -> source.addRow("letters", encodeRow(List.of(id / LETTERS_PER_OWNER, id))));
    }

    @Override
    public void start(int requestCount, long durationMicros) {
        source.setFaulty(true);
        definitions.forEach(definition -> clients.sendAsOperator(definition, _ -> {}));
        for (int count = 0; count < requestCount; count++) {
            clients.environment.queue().schedule(random.nextLong(durationMicros), this::sendRequest);
        }
    }

    @Override
    public void checkHealedCluster() {
        source.setFaulty(false);
        definitions.forEach(clients::executeUntilSuccess);
        clients.executeUntil(
                "SELECT percent FROM system_views.migrations",
                request -> request.isSuccessful() && decodeRows(request).equals(List.of(List.of(100), List.of(100))));
        clients.environment.queue().runFor(SETTLING_MICROS);
        for (int kind = 0; kind < KIND_COUNT; kind++) {
            market.expectItems(Market.listItems(kind)).accept(clients.executeUntilSuccess(formatSnapshot(kind)));
        }
        expectLetters(0, LETTER_COUNT).accept(clients.executeUntilSuccess("SELECT id FROM game.letters"));
    }

    private void sendRequest() {
        // Some partitions are used at once, and others only after the background copy.
        double skewedShare = Math.pow(random.nextDouble(), 3);
        int kind = (int) (skewedShare * KIND_COUNT);
        int owner = (int) (skewedShare * LETTER_COUNT / LETTERS_PER_OWNER);
        int choice = random.nextInt(100);
        if (choice < 45) {
            market.tradeItem(random.choose(Market.listItems(kind)), random.nextInt(2));
        } else if (choice < 70) {
            clients.send(
                    formatSnapshot(kind),
                    List.of(),
                    market.expectItems(Market.listItems(kind)).andThen(request -> {
                        clients.cluster.countEvent(MigrationEvent.SNAPSHOT_CHECKED, request.isSuccessful() ? 1 : 0);
                        clients.cluster.countEvent(
                                MigrationEvent.SOURCE_TOO_SLOW, hasError(request, "migration_source") ? 1 : 0);
                    }));
        } else if (choice < 80) {
            deleteLetter(owner * LETTERS_PER_OWNER + random.nextInt(LETTERS_PER_OWNER));
        } else if (choice < 99) {
            clients.send(
                    "SELECT id FROM game.letters WHERE owner = ?",
                    List.of(owner),
                    expectLetters(owner * LETTERS_PER_OWNER, (owner + 1) * LETTERS_PER_OWNER));
        } else {
            clients.send(
                    "SELECT id FROM game.letters",
                    List.of(),
                    expectLetters(0, LETTER_COUNT)
                            .andThen(request -> clients.cluster.countEvent(
                                    MigrationEvent.SCAN_CHECKED, request.isSuccessful() ? 1 : 0)));
        }
    }

    private void deleteLetter(int id) {
        sentDeletions.set(id);
        clients.send(
                "DELETE FROM game.letters WHERE owner = ? AND id = ?", List.of(id / LETTERS_PER_OWNER, id), request -> {
                    if (request.isSuccessful()) {
                        acknowledgedDeletions.set(id);
                    }
                });
    }

    /** The check of a query that is sent now, for the letters from {@code startId} to {@code endId} exclusive. */
    private Consumer<DriverRequest> expectLetters(int startId, int endId) {
        BitSet earlierDeletions = (BitSet) acknowledgedDeletions.clone();
        return query -> {
            List<List<Integer>> rows = query.isSuccessful() ? decodeRows(query) : List.of();
            for (int id = startId; id < endId && query.isSuccessful(); id++) {
                boolean isPresent = rows.contains(List.of(id));
                Invariant.MIGRATION.require(isPresent || sentDeletions.get(id), "letter %d is lost", id);
                Invariant.MIGRATION.require(
                        !isPresent || !earlierDeletions.get(id), "letter %d returns after its deletion", id);
            }
        };
    }

    private static String formatSnapshot(int kind) {
        return IntStream.range(kind * Market.OWNERS_PER_KIND, (kind + 1) * Market.OWNERS_PER_KIND)
                .mapToObj(String::valueOf)
                .collect(Collectors.joining(", ", Market.SELECT + "owner IN (", ")"));
    }

    private static byte[][] encodeRow(List<Integer> values) {
        return values.stream().map(Values::ofInt).toArray(byte[][]::new);
    }
}

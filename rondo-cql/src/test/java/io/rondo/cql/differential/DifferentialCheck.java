package io.rondo.cql.differential;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.differential.Endpoint.Observation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares a running Rondo node with a running Cassandra node on generated statements. It needs both, so it runs only
 * on request, with the system properties {@code rondo.host} and {@code cassandra.host}, and optionally {@code seeds}
 * and {@code firstSeed}. It creates a new keyspace on each.
 */
final class DifferentialCheck {
    private static final int STATEMENTS_PER_SEED = 500;

    private final Map<String, Integer> counts = new ConcurrentHashMap<>();
    private final List<String> differences = Collections.synchronizedList(new ArrayList<>());

    @Test
    void answersAsCassandraDoes() {
        String keyspace = "differential_" + System.currentTimeMillis();
        int firstSeed = Integer.getInteger("firstSeed", 1);
        try (Endpoint rondo = new Endpoint(getHost("rondo.host"), keyspace);
                Endpoint cassandra = new Endpoint(getHost("cassandra.host"), keyspace)) {
            IntStream.range(firstSeed, firstSeed + Integer.getInteger("seeds", 200))
                    .parallel()
                    .forEach(seed -> compare(seed, rondo, cassandra));
        }
        differences.forEach(System.out::println);
        new TreeMap<>(counts).forEach((category, count) -> System.out.printf("%7d %s%n", count, category));
        assertThat(differences.size()).as("unexplained differences").isZero();
    }

    private static String getHost(String property) {
        return requireNonNull(System.getProperty(property), "Set the system property " + property);
    }

    private void compare(int seed, Endpoint rondo, Endpoint cassandra) {
        Scenario scenario = Scenario.generate(seed, STATEMENTS_PER_SEED);
        rondo.define(scenario.table().definition());
        cassandra.define(scenario.table().definition());
        Chooser chooser = new Chooser(-seed);
        GeneratedStatement readAll = scenario.table().createReadOfAllPartitions();
        for (GeneratedStatement statement : scenario.statements()) {
            boolean isPrepared = chooser.isChosen(30);
            // Cassandra refuses to page an ordering across partitions.
            int pageSize = statement.template().contains("ORDER BY")
                            && statement.template().contains(" IN ")
                    ? 0
                    : chooser.pick(List.of(1, 2, 3, 5000));
            waitForTimestampTick(statement);
            Observation expected = cassandra.observe(statement, isPrepared, pageSize);
            waitForTimestampTick(statement);
            if (KnownDifferences.isInternalError(expected)) {
                counts.merge("Cassandra fails with an internal error", 1, Integer::sum);
                continue;
            }
            Observation actual = rondo.observe(statement, isPrepared, pageSize);
            String context = "seed %d: %s%n  %s (prepared: %b, page size: %d)"
                    .formatted(seed, scenario.table().definition(), statement.withLiterals(), isPrepared, pageSize);
            if (actual.matches(expected)) {
                counts.merge(expected.error().isEmpty() ? "equal results" : "equal errors", 1, Integer::sum);
            } else if (statement.isSelect() && actual.matches(cassandra.observe(statement, isPrepared, 0))) {
                counts.merge("Cassandra contradicts its own answer without paging", 1, Integer::sum);
            } else if (statement.isSelect()
                    && actual.error().isEmpty()
                    && KnownDifferences.matchesDeletedElement(statement, cassandra)) {
                counts.merge("Cassandra's CONTAINS matches a deleted element of a static column", 1, Integer::sum);
            } else {
                KnownDifferences.findExplanation(statement, expected, actual)
                        .ifPresentOrElse(
                                explanation -> counts.merge(explanation, 1, Integer::sum),
                                () -> reportDifference(context, expected, actual));
            }
            if (!statement.isSelect()) {
                Observation expectedState = cassandra.observe(readAll, true, 0);
                Observation actualState = rondo.observe(readAll, true, 0);
                if (!actualState.matches(expectedState)) {
                    reportDifference(
                            context + " leaves different rows",
                            expectedState.without(actualState),
                            actualState.without(expectedState));
                    return;
                }
            }
        }
    }

    private void reportDifference(String context, Observation expected, Observation actual) {
        counts.merge("unexplained", 1, Integer::sum);
        differences.add("%s%n  Cassandra: %s%n  Rondo:     %s".formatted(context, expected, actual));
    }

    /** Cassandra orders conditional and plain writes correctly only if they fall into different milliseconds. */
    private static void waitForTimestampTick(GeneratedStatement statement) {
        long deadlineNanos = System.nanoTime() + (statement.isConditional() ? 1_500_000 : 0);
        while (System.nanoTime() < deadlineNanos) {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
        }
    }
}

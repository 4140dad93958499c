package io.rondo.cql.differential;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.differential.Endpoint.Delivery;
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

    /** What tools read: the names of objects, and the system tables that they query without checking for them. */
    @Test
    void describesTheSchemaAsCassandraDoes() {
        String keyspace = "Described_" + System.currentTimeMillis();
        String inKeyspace = " WHERE keyspace_name = '" + keyspace + "'";
        try (Endpoint rondo = new Endpoint(getHost("rondo.host"), '"' + keyspace + '"');
                Endpoint cassandra = new Endpoint(getHost("cassandra.host"), '"' + keyspace + '"')) {
            List<String> statements = new ArrayList<>(List.of(
                    "CREATE TYPE \"ItemStats\" (\"Power\" int)",
                    "CREATE TABLE \"Items\" (k int, c int, s int STATIC, \"V\" \"ItemStats\", a bigint, b ascii, PRIMARY KEY (k, c))",
                    "ALTER TABLE \"Items\" DROP (s, a, b)",
                    "ALTER TABLE \"Items\" ADD a double",
                    "ALTER TABLE \"Items\" ADD b text",
                    "DESCRIBE TYPES",
                    "DESCRIBE TABLES",
                    "SELECT table_name, column_name, kind, type FROM system_schema.dropped_columns" + inKeyspace,
                    "SELECT * FROM system_schema.dropped_columns WHERE keyspace_name = 'absent'",
                    "SELECT * FROM system.size_estimates WHERE keyspace_name = 'absent' AND table_name = 't'",
                    "SELECT * FROM system.table_estimates WHERE keyspace_name = 'absent' AND table_name = 't'"));
            for (String table : List.of("columns", "types", "indexes", "triggers", "functions", "aggregates")) {
                statements.add("SELECT * FROM system_schema." + table + inKeyspace);
            }
            for (String cql : statements) {
                Observation expected = cassandra.observe(new GeneratedStatement(cql), Delivery.LITERALS, 0);
                Observation actual = rondo.observe(new GeneratedStatement(cql), Delivery.LITERALS, 0);
                if (!actual.matches(expected)) {
                    reportDifference(cql, expected, actual);
                }
            }
        }
        assertThat(differences).isEmpty();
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
            Delivery delivery = chooser.isChosen(35) ? new Delivery(true, chooser.pickCount(0, 25)) : Delivery.LITERALS;
            // Cassandra refuses to page an ordering across partitions.
            int pageSize = statement.template().contains("ORDER BY")
                            && statement.template().contains(" IN ")
                    ? 0
                    : chooser.pick(List.of(1, 2, 3, 5000));
            waitForTimestampTick(statement);
            Observation expected = cassandra.observe(statement, delivery, pageSize);
            waitForTimestampTick(statement);
            if (KnownDifferences.isInternalError(expected)) {
                counts.merge("Cassandra fails with an internal error", 1, Integer::sum);
                continue;
            }
            if (KnownDifferences.isRefusedOnlyByCassandra(
                    expected,
                    delivery.isPrepared()
                            && delivery.unsetIndex() < statement.getLiterals().size())) {
                counts.merge(
                        "Cassandra cannot type a term, or checks the index of an unset list element", 1, Integer::sum);
                continue;
            }
            Observation actual = rondo.observe(statement, delivery, pageSize);
            String context = "seed %d: %s%n  %s (%s, page size: %d)"
                    .formatted(seed, scenario.table().definition(), statement.withLiterals(), delivery, pageSize);
            if (actual.matches(expected)) {
                counts.merge(expected.error().isEmpty() ? "equal results" : "equal errors", 1, Integer::sum);
            } else if (statement.isSelect() && actual.matches(cassandra.observe(statement, delivery, 0))) {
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
                Observation expectedState = cassandra.observe(readAll, new Delivery(true, -1), 0);
                Observation actualState = rondo.observe(readAll, new Delivery(true, -1), 0);
                if (!actualState.matches(expectedState)) {
                    if (statement.isConditional() && KnownDifferences.isUnsetValueRefused(statement, actual)) {
                        return;
                    }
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

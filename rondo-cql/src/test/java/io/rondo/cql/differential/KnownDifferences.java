package io.rondo.cql.differential;

import io.rondo.cql.differential.Endpoint.Observation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognizes the differences from Cassandra that docs/cql.md lists. */
final class KnownDifferences {
    private static final Set<String> INTERNAL_ERRORS = Set.of("ServerError", "ReadFailureException", "ProtocolError");
    private static final Pattern EXTRA_FUNCTION =
            Pattern.compile("(todate|cast_as_\\w+), none of its type signatures|requires a (collection|map) argument");
    private static final Pattern INVALID_VALUE = Pattern.compile(
            "A TTL must be|Invalid null value|with an empty collection|divides by zero|Invalid unset value");
    private static final Pattern STATIC_CONTAINS_FILTER =
            Pattern.compile("( FROM .* (s\\d) CONTAINS (KEY )?(.*?)) (GROUP|ORDER|PER|LIMIT|ALLOW) ");

    private KnownDifferences() {}

    /** Whether Cassandra failed on a statement that it should have answered or refused. */
    static boolean isInternalError(Observation cassandra) {
        return INTERNAL_ERRORS.contains(cassandra.error());
    }

    /** Whether Cassandra refuses what Rondo accepts on purpose. Running such a write would make the tables differ. */
    static boolean isRefusedOnlyByCassandra(Observation cassandra, boolean hasUnsetValue) {
        if (hasUnsetValue && cassandra.message().matches("(Attempted to \\w+ an element|List index).*")) {
            return true;
        }
        return cassandra
                .message()
                .matches(
                        "(Ambiguous '.' operation|the '.' operation is not supported between [(\\d?]|Invalid call to function to_timestamp|Unable to make unsigned int).*");
    }

    static boolean isUnsetValueRefused(GeneratedStatement statement, Observation rondo) {
        return rondo.message().startsWith("Invalid unset value")
                && (statement.isConditional() || !rondo.message().contains("the index"));
    }

    /** The name of the deliberate difference between the observations, if there is one. */
    static Optional<String> findExplanation(GeneratedStatement statement, Observation cassandra, Observation rondo) {
        String cql = statement.withLiterals();
        boolean areBothAnswered = cassandra.error().isEmpty() && rondo.error().isEmpty();
        if (statement.isSelect()
                && rondo.error().isEmpty()
                && EXTRA_FUNCTION.matcher(cassandra.message()).find()) {
            return Optional.of("Rondo has a function overload that Cassandra lacks");
        }
        if (isUnsetValueRefused(statement, rondo) && cassandra.error().isEmpty()) {
            return Optional.of("Rondo refuses an unset value that Cassandra takes as empty, or does not reach");
        }
        if (!statement.isSelect()
                && cassandra.error().isEmpty()
                && rondo.message().contains(" overflows")) {
            return Optional.of("Rondo refuses a write whose arithmetic overflows");
        }
        if (cassandra.error().isEmpty() && rondo.message().contains("cannot be cast")) {
            return Optional.of("Cassandra casts by reinterpreting or truncating bytes");
        }
        if (areBothAnswered
                && cassandra.columns().matches(".*\\[.*\\{f1: .*")
                && getValues(cassandra).equals(getValues(rondo))) {
            return Optional.of("Cassandra reorders the fields of a literal in a column name");
        }
        if (areBothAnswered && cassandra.columns().contains("LegacyTimeUUIDType")) {
            return Optional.of("Cassandra reports an internal type");
        }
        if (rondo.error().isEmpty()
                && cassandra.message().matches("Multi-?column.*filter.*|.*non-collection column c\\d")) {
            return Optional.of("Rondo accepts a filter on clustering columns that Cassandra refuses");
        }
        if (areBothAnswered
                && cql.matches(".*WHERE (token.* AND token.*|token\\S* <= -9223372036854775808.*) AND p0 (=|IN) .*")) {
            return Optional.of("Cassandra gives token bounds another meaning when the key is also given");
        }
        if (cassandra.error().isEmpty()
                && cassandra.rows().isEmpty()
                && cql.matches(".*WHERE token.* AND p0 (=|IN) .*")
                && rondo.message().equals("Key may not be empty")) {
            return Optional.of("Rondo validates a key that the token bounds exclude");
        }
        if (!statement.isSelect()
                && cassandra.error().isEmpty()
                && cql.contains("IN ()")
                && rondo.message().matches("A TTL must be.*|The statement must restrict every.*")) {
            return Optional.of("Rondo validates a write that selects no row");
        }
        if (cassandra.error().equals("SyntaxError") && rondo.error().startsWith("Invalid") && cql.contains("] IN (")) {
            return Optional.of("of two errors, each server reports another");
        }
        if (!cassandra.error().isEmpty()
                && !rondo.error().isEmpty()
                && cassandra.message().contains("' failed:") != rondo.message().contains("divides by zero")) {
            return Optional.of("of two errors, each server reports another");
        }
        if (cassandra.isNotApplied() && INVALID_VALUE.matcher(rondo.message()).find()) {
            return Optional.of("Rondo validates values before conditions");
        }

        return Optional.empty();
    }

    /** Whether Cassandra lets a row pass the CONTAINS filter of {@code select} although it shows the element as absent. */
    static boolean matchesDeletedElement(GeneratedStatement select, Endpoint cassandra) {
        Matcher filter = STATIC_CONTAINS_FILTER.matcher(select.withLiterals());
        if (!filter.find()) {
            return false;
        }
        String selector = filter.group(2) + (filter.group(3) == null ? "" : "[" + filter.group(4) + "]");
        // Cassandra refuses a restriction on a clustering column if only static columns are selected.
        GeneratedStatement probe =
                new GeneratedStatement("SELECT " + selector + " AS found, c0" + filter.group(1) + " ALLOW FILTERING");
        return cassandra.observe(probe, Endpoint.Delivery.LITERALS, 0).rows().stream()
                .anyMatch(row -> Stream.of("[found:{},", "[found:[],", "[found:NULL,")
                                .anyMatch(row::startsWith)
                        || (filter.group(3) == null
                                && filter.group(4).matches("'[a-zA-Z ]+'")
                                && !row.substring(0, row.indexOf(", c0:")).contains(filter.group(4))));
    }

    /** The rows without the quoted column names, plain or in JSON, that contain a literal of a user-defined type. */
    private static List<String> getValues(Observation observation) {
        return observation.rows().stream()
                .map(row -> row.replaceAll("\"\\w+\\[[^\"]*f[01]: [^\"]*\":", ""))
                .toList();
    }
}

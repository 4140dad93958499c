package io.rondo.cql.type;

import static io.rondo.cql.CqlException.invalid;

import java.time.ZoneId;
import java.util.Set;

/** Parses the time zone of a timestamp literal. */
final class TimeZones {
    /** In Cassandra these name another zone than in {@link ZoneId#SHORT_IDS}, and for some that depends on its JDK. */
    private static final Set<String> AMBIGUOUS_ABBREVIATIONS =
            Set.of("ACT", "ART", "AST", "BST", "ECT", "EST", "IST", "MST", "NST", "SST");

    private TimeZones() {}

    static ZoneId parseZone(String text) {
        if (AMBIGUOUS_ABBREVIATIONS.contains(text)) {
            throw invalid(("The time zone abbreviation %s is ambiguous. Use an offset such as -0500, or a region;"
                            + " releases before 0.7.0 read it as %s")
                    .formatted(text, ZoneId.SHORT_IDS.get(text)));
        }
        return ZoneId.of(text, ZoneId.SHORT_IDS);
    }
}

package io.rondo.simulator.workload;

import io.rondo.cql.reclaim.CqlExpiryRules;
import io.rondo.cql.schema.Schema;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.ExpiryRules;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;

/** The expiry of CQL, which spares the rows of test commands. Their keys have one byte after the token, which is no key space. */
public final class SimulatedExpiryRules implements ExpiryRules {
    private final ExpiryRules rules = new CqlExpiryRules(() -> Schema.EMPTY);

    public static RowFilter excludeTestRows(RowFilter filter) {
        return (key, value) -> key.length == Keys.TOKEN_LENGTH + 1 ? value : filter.filterValue(key, value);
    }

    @Override
    public RowFilter createInputFilter(long timestampMicros, ClockGaps gaps) {
        return excludeTestRows(rules.createInputFilter(timestampMicros, gaps));
    }

    @Override
    public ScrubFilter createScrubFilter(long timestampMicros) {
        ScrubFilter filter = rules.createScrubFilter(timestampMicros);
        return new ScrubFilter(excludeTestRows(filter.filter()), filter.version());
    }

    @Override
    public Command createRemoval(Span span) {
        return rules.createRemoval(span);
    }
}

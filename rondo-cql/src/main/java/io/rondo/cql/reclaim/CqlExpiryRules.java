package io.rondo.cql.reclaim;

import io.rondo.cql.StoredValue;
import io.rondo.cql.command.ReclaimCommand;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.ExpiryRules;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.txn.Timestamp;
import java.util.List;
import java.util.function.Supplier;

/**
 * The garbage of CQL. The input of a transaction keeps two kinds of it: no command reads a retired table, and
 * {@link io.rondo.cql.command.RequestGuard} itself ignores the outcomes that a replica may have removed.
 *
 * @param schemas supplies the newest schema that the node has stored
 */
public record CqlExpiryRules(Supplier<Schema> schemas) implements ExpiryRules {
    public static CqlExpiryRules ofRegister(Register schemaRegister) {
        StoredValue<Schema> schema = new StoredValue<>(schemaRegister, new SchemaCodec(), Runnable::run);
        return new CqlExpiryRules(() -> schema.getSnapshot().value());
    }

    @Override
    public RowFilter createInputFilter(long timestampMicros, ClockGaps gaps) {
        return GarbageFilter.ofTime(timestampMicros, gaps);
    }

    /** Gaps only postpone an expiry, so this filter need not know them. */
    @Override
    public ScrubFilter createScrubFilter(long timestampMicros) {
        Schema schema = schemas.get();
        long firstRetainedMillis = RequestId.getFirstRetainedMillis(Timestamp.toClusterMicros(timestampMicros));
        return new ScrubFilter(
                new GarbageFilter(
                        timestampMicros,
                        ClockGaps.NONE,
                        schema.getRetiredTableIds(),
                        millis -> millis < firstRetainedMillis),
                schema.fenceVersion());
    }

    @Override
    public Command createRemoval(Span span) {
        return ReclaimCommand.ofRows(List.of(span));
    }
}

package io.rondo.cql.select;

import io.rondo.cql.command.Comparison;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.RowView;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.Relation;
import io.rondo.cql.term.Aggregate;
import io.rondo.cql.term.Bindings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive rows that yield one row of an aggregate query. Plain columns take the values of the first. */
final class Group {
    private final List<Aggregate.Accumulator> accumulators;
    private final RowView firstRow;
    private final int ordinalInPartition;
    private byte @Nullable [] lastKey;
    private long stateBytes;

    Group(List<Aggregate> aggregates, RowView firstRow, int ordinalInPartition) {
        this.accumulators = aggregates.stream().map(Aggregate.Accumulator::new).toList();
        this.firstRow = firstRow.copy();
        this.ordinalInPartition = ordinalInPartition;
    }

    /** Null while the group has no rows. */
    byte @Nullable [] getLastKey() {
        return lastKey;
    }

    int getOrdinalInPartition() {
        return ordinalInPartition;
    }

    boolean includes(RowView row, List<Column> groupKey) {
        // Equal decimals of different scales are different partition keys.
        if (!groupKey.isEmpty() && !firstRow.isInPartitionOf(row.getKey())) {
            return false;
        }
        for (Column column : groupKey) {
            if (!Comparison.test(
                    column.type(), firstRow.findValue(column), Relation.Operator.EQUAL, row.findValue(column))) {
                return false;
            }
        }
        return true;
    }

    void add(RowView row, Bindings bindings, long timeMicros) {
        lastKey = row.getKey();
        bindings.setRow(row, timeMicros);
        for (Aggregate.Accumulator accumulator : accumulators) {
            long outerBytes = bindings.getLiveBytes();
            stateBytes -= accumulator.getStateLength();
            accumulator.add(bindings);
            stateBytes += accumulator.getStateLength();
            Limits.check("size in bytes of the aggregates of a row", stateBytes, Limits.MAX_RESULT_BYTES);
            bindings.setLiveBytes(outerBytes);
            bindings.reserveBuffer(stateBytes);
        }
    }

    /** Prepares {@code bindings} for evaluating the selectors. */
    void bindResults(Bindings bindings, long timeMicros) {
        List<byte @Nullable []> results = new ArrayList<>(accumulators.size());
        accumulators.forEach(accumulator -> results.add(accumulator.getResult()));
        bindings.setRow(firstRow, timeMicros);
        bindings.setComputedValues(results);
    }
}

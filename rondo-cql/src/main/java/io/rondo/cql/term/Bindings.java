package io.rondo.cql.term;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.plan.Execution;
import io.rondo.cql.row.RowView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The inputs of the {@link Term}s of one statement during one execution. */
public final class Bindings {
    private final Execution execution;
    private final int markerOffset;
    private @Nullable RowView row;
    private long rowTimeMicros;
    private List<byte @Nullable []> computedValues = List.of();

    /** The statement's first marker is at {@code markerOffset} in the values of {@code execution}. */
    public Bindings(Execution execution, int markerOffset) {
        this.execution = execution;
        this.markerOffset = markerOffset;
    }

    /** Makes {@code row}, as read at {@code timeMicros}, the source of column values. */
    public void setRow(RowView row, long timeMicros) {
        this.row = row;
        this.rowTimeMicros = timeMicros;
    }

    /** Supplies the values of {@link Term#ofComputedValue}: aggregates, or the members of a JSON object. */
    public void setComputedValues(List<byte @Nullable []> computedValues) {
        this.computedValues = computedValues;
    }

    public RowView getRow() {
        return requireNonNull(row);
    }

    byte @Nullable [] getMarkerValue(int index) {
        return execution.getValues()[markerOffset + index];
    }

    byte @Nullable [] getComputedValue(int index) {
        return computedValues.get(index);
    }

    long getRowTimeMicros() {
        return rowTimeMicros;
    }

    long getCalendarMicros() {
        return execution.getClock().getCalendarMicros();
    }
}

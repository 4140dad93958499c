package io.rondo.cql.term;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.PeakBytes;
import io.rondo.cql.plan.RequestMode;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.RowView;
import io.rondo.cql.type.JsonWriter;
import io.rondo.cql.type.NativeType;
import io.rondo.protocol.ring.ClockGaps;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The inputs of the {@link Term}s of one statement during one execution. */
public final class Bindings {
    /** Receives the errors of a write that must not end the binding, because each of its partitions stores the outcome. */
    public interface ErrorCollector {
        void addError(CqlException error);
    }

    /** Most statements stay below this, and count no memory. */
    private static final int MIN_COUNTED_BYTES = 16 << 10;

    /** A buffer doubles as it grows, and is copied at the end. */
    private static final int BUFFER_COPY_COUNT = 3;

    private final Execution execution;
    private final int markerOffset;
    private final @Nullable ErrorCollector errorCollector;
    private final @Nullable VolatileValues volatileValues;
    private @Nullable RowView row;
    private StoredColumn.@Nullable OwnRow ownRow;
    private long rowTimeMicros;
    private boolean isInPartitionKey;
    private List<byte @Nullable []> computedValues = List.of();

    /** The size of the evaluated values that are still in use. A term releases those of its operands. */
    private long liveBytes;

    private long resultBytes;
    private @Nullable PeakBytes peakBytes;

    /** The statement's first marker is at {@code markerOffset} in the values of {@code execution}. */
    public Bindings(Execution execution, int markerOffset) {
        this(execution, markerOffset, null, null);
    }

    /**
     * @param errorCollector that of a write, or null in a query
     * @param volatileValues those of a write or a transaction, or null
     */
    public Bindings(
            Execution execution,
            int markerOffset,
            @Nullable ErrorCollector errorCollector,
            @Nullable VolatileValues volatileValues) {
        this.volatileValues = volatileValues;
        this.errorCollector = errorCollector;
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

    /** Makes a write fail with {@code error} once all of its statements are bound. In a query, throws {@code error}. */
    public void reportError(CqlException error) {
        if (errorCollector == null) {
            throw error;
        }
        errorCollector.addError(error);
    }

    /** As {@link Term#checkPresent}, through {@link #reportError}. */
    public void reportIfAbsent(byte @Nullable [] value, String subject) {
        try {
            Term.checkPresent(value, subject);
        } catch (CqlException e) {
            reportError(e);
        }
    }

    /** Overflow is an error in a write. In a query, numbers wrap around as in Cassandra. */
    boolean isOverflowChecked() {
        return errorCollector != null;
    }

    public long getLiveBytes() {
        return liveBytes;
    }

    /** Declares the size of the evaluated values that are still in use. */
    public void setLiveBytes(long byteCount) {
        liveBytes = byteCount;
        Limits.check(
                "size in bytes of the values that the statement holds at once", byteCount, Limits.MAX_RESULT_BYTES);
        reserveBuffer(0);
    }

    /** Counts the memory of a result that is about to have {@code byteCount} bytes. */
    public void reserveResult(long byteCount) {
        resultBytes = byteCount;
        reserveBuffer(0);
    }

    /** Counts the memory of a value that is about to have {@code byteCount} bytes. */
    public void reserveBuffer(long byteCount) {
        long totalBytes = liveBytes + BUFFER_COPY_COUNT * (resultBytes + byteCount);
        if (totalBytes >= MIN_COUNTED_BYTES) {
            if (peakBytes == null) {
                peakBytes = new PeakBytes(execution.getMemoryMeter()::addWorkingBytes);
            }
            peakBytes.raiseTo(totalBytes - totalBytes % MIN_COUNTED_BYTES);
        }
    }

    /** Counts the time to compute or test a value of {@code byteCount} bytes. */
    public void addComputation(long byteCount) {
        execution.getCostMeter().addComputation(Costs.estimateTerm(byteCount));
    }

    /** The text that {@code content} writes. Counts its memory, and names {@code quantity} in the error for more than {@code maxBytes}. */
    public byte[] writeJson(String quantity, int maxBytes, Consumer<JsonWriter> content) {
        return JsonWriter.writeToArray(
                length -> {
                    Limits.check(quantity, length, maxBytes);
                    reserveBuffer(length);
                    addComputation(0);
                },
                content);
    }

    public void setOwnRow(StoredColumn.OwnRow newOwnRow) {
        ownRow = newOwnRow;
    }

    StoredColumn.OwnRow getOwnRow() {
        return requireNonNull(ownRow);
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

    /** The gaps with which rows that were read at {@code timeMicros} are judged. */
    public ClockGaps getClockGaps(long timeMicros) {
        return execution.getClock().getGaps().selectEndedBy(timeMicros);
    }

    long getRowTimeMicros() {
        return rowTimeMicros;
    }

    /** Runs {@code evaluation}, whose volatile calls generate a partition key. */
    public List<byte[]> evaluatePartitionKeys(Supplier<List<byte[]>> evaluation) {
        isInPartitionKey = true;
        try {
            return evaluation.get();
        } finally {
            isInPartitionKey = false;
        }
    }

    byte[] evaluateVolatile(NativeType type, LongFunction<byte[]> ofCalendarMicros) {
        if (isInPartitionKey
                && volatileValues != null
                && execution.getCaller().getRequestMode() != RequestMode.EXPLICIT) {
            return DerivedKeys.deriveValue(
                    requireNonNull(execution.getCaller().getRequestId()),
                    volatileValues.takeDerivedKeyIndex(),
                    type,
                    ofCalendarMicros);
        }
        Supplier<byte[]> generator =
                () -> ofCalendarMicros.apply(execution.getClock().getCalendarMicros());
        return volatileValues == null ? generator.get() : volatileValues.takeNext(generator);
    }
}

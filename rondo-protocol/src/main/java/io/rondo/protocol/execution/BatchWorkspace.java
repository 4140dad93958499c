package io.rondo.protocol.execution;

import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.TokenRows;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of one execution. It keeps only the last write to each key, so a batch on a hot row yields one write. */
final class BatchWorkspace implements Workspace {
    /** The input without the deleted intervals. It lacks those of {@link #keyWrites} that no scan has needed. */
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);

    private final NavigableMap<byte[], Write> keyWrites = new TreeMap<>(Keys.ORDER);
    private final List<Write> intervalDeletes = new ArrayList<>(0);

    private final Ring ring;
    private final ClockGaps clockGaps;
    private long writtenBytes;
    private long stepCount;

    BatchWorkspace(Ring ring, int epoch) {
        this.ring = ring;
        this.clockGaps = ring.getClockGaps().selectForEpoch(epoch);
    }

    /** Replaces the input, which is as it was before the transaction. The writes so far stay in effect. */
    void setInput(List<TokenRows> inputs) {
        rows.clear();
        for (TokenRows input : inputs) {
            for (Row row : input.rows()) {
                rows.put(row.key(), row.value());
            }
        }
        intervalDeletes.forEach(write -> write.applyTo(rows));
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        Write write = keyWrites.get(key);
        return write == null ? rows.get(key) : write instanceof Write.Put put ? put.value() : null;
    }

    @Override
    public Page scan(Span span) {
        span.selectFrom(keyWrites).values().forEach(write -> write.applyTo(rows));
        return span.readFrom(rows);
    }

    @Override
    public void write(Write write) {
        if (write instanceof Write.DeleteInterval interval) {
            interval.applyTo(rows);
            keyWrites.subMap(interval.key(), interval.end()).clear();
            intervalDeletes.add(interval);
        } else {
            Write replaced = keyWrites.put(write.key(), write);
            writtenBytes += write.getValueBytes() - (replaced == null ? 0 : replaced.getValueBytes());
        }
    }

    @Override
    public void addSteps(long count) {
        stepCount += count;
    }

    long getStepCount() {
        return stepCount;
    }

    /** Equal at all engines: each knows the transaction's epoch, and one that knows a later loss does not execute. */
    @Override
    public long getLossMicros(long token) {
        return ring.getLossMicros(token);
    }

    @Override
    public ClockGaps getClockGaps() {
        return clockGaps;
    }

    /** An upper bound of the bytes of the values of {@link #getWrites}. */
    long getWrittenBytes() {
        return writtenBytes;
    }

    /** Writes that, in this order, have the effect of all that were made. */
    List<Write> getWrites() {
        if (intervalDeletes.isEmpty()) {
            return List.copyOf(keyWrites.values());
        }
        return Stream.concat(intervalDeletes.stream(), keyWrites.values().stream())
                .toList();
    }
}

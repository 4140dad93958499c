package io.rondo.protocol.execution;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.Limits;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.TokenRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows of one execution. It keeps only the last write to each key, so a batch on a hot row yields one write. */
final class BatchWorkspace implements Workspace {
    /**
     * The state before the first command that lacks rows.
     *
     * @param writtenBytes includes the changes that this command has already published, which only one of release 0.7.0 does. The
     *     count decides where a transaction ends, so it must equal that of such a replica.
     */
    private record Checkpoint(
            NavigableMap<byte[], Write> keyWrites,
            int intervalDeleteCount,
            int changeCount,
            long writtenBytes,
            long stepCount) {}

    /** Comparable, so that colliding keys degrade a hash table only to a tree. */
    private record HashedKey(byte[] bytes) implements Comparable<HashedKey> {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof HashedKey key && Arrays.equals(bytes, key.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }

        @Override
        public int compareTo(HashedKey other) {
            return Keys.ORDER.compare(bytes, other.bytes);
        }
    }

    /** The input without the deleted intervals. It lacks those of {@link #keyWrites} that no scan has needed. */
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);

    private final NavigableMap<byte[], Write> keyWrites = new TreeMap<>(Keys.ORDER);
    private final List<Write> intervalDeletes = new ArrayList<>(0);

    private final List<Change.Indexed> changes = new ArrayList<>(0);
    private final Ring ring;
    private final ClockGaps clockGaps;
    private final boolean hidesExpiredRows;
    private long writtenBytes;
    private long stepCount;
    private int commandIndex;
    private int earlierChangeCount;
    private List<TokenRows> inputs = List.of();
    private List<Command> inputCommands = List.of();

    /** Null until a command reads on demand. From then on, {@link #rows} has every write. */
    private @Nullable LoadedKeys loadedKeys;

    /** The rows of {@link #loadedKeys} before the transaction, except for some that it has replaced. */
    private NavigableMap<byte[], byte[]> storedRows = Collections.emptyNavigableMap();

    /** All current rows of a batch over many tokens, until a command deletes an interval or reads on demand. It spares two searches of trees. */
    private @Nullable Map<HashedKey, byte @Nullable []> valuesByKey;

    private List<Span> missingSpans = List.of();
    private @Nullable Checkpoint checkpoint;

    BatchWorkspace(Ring ring, int epoch) {
        this.ring = ring;
        this.clockGaps = ring.getClockGaps().selectForEpoch(epoch);
        this.hidesExpiredRows = ring.getFeatureLevel().hidesExpiredRows(epoch);
    }

    /** Replaces the input, which is as it was before the transaction. The writes so far stay in effect. */
    void setInput(List<TokenRows> newInputs, List<Command> commands) {
        inputs = newInputs;
        inputCommands = commands;
        discardRowsReadOnDemand();
        valuesByKey = null;
        if (newInputs.size() >= Limits.MIN_AMORTIZED_COMMANDS && keyWrites.isEmpty()) {
            Map<HashedKey, byte @Nullable []> values = HashMap.newHashMap(commands.stream()
                    .mapToInt(command -> command.getReads().size())
                    .sum());
            rows.forEach((key, value) -> values.put(new HashedKey(key), value));
            valuesByKey = values;
        }
    }

    void discardRowsReadOnDemand() {
        loadedKeys = null;
        storedRows = Collections.emptyNavigableMap();
        rows.clear();
        putInputs(rows);
        intervalDeletes.forEach(write -> write.applyTo(rows));
    }

    @Override
    public Page scanOnDemand(Span span) {
        LoadedKeys loaded = loadedKeys == null ? startReadingOnDemand() : loadedKeys;
        Page page = span.readFrom(rows);
        Span missing = loaded.findMissingPart(span, page);
        if (missing == null) {
            return page;
        }
        if (checkpoint == null) {
            checkpoint = new Checkpoint(
                    new TreeMap<>(keyWrites), intervalDeletes.size(), earlierChangeCount, writtenBytes, stepCount);
            missingSpans = new ArrayList<>();
        }
        missingSpans.add(missing);
        return new Page(List.of(), false);
    }

    @Override
    public boolean lacksRows() {
        return checkpoint != null;
    }

    /** Undoes the commands from the first that lacks rows, and returns the spans that they lack. {@link #mergeWrites} must follow. */
    List<Span> rollBack() {
        Checkpoint saved = requireNonNull(checkpoint);
        checkpoint = null;
        keyWrites.clear();
        keyWrites.putAll(saved.keyWrites());
        intervalDeletes
                .subList(saved.intervalDeleteCount(), intervalDeletes.size())
                .clear();
        changes.subList(saved.changeCount(), changes.size()).clear();
        writtenBytes = saved.writtenBytes();
        stepCount = saved.stepCount();
        return missingSpans;
    }

    /** Adds the result of reading {@code spans}, and returns the size of the rows that are kept. */
    long addRowsReadOnDemand(List<Span> spans, List<Row> result) {
        NavigableMap<byte[], byte[]> readRows = new TreeMap<>(Keys.ORDER);
        long byteCount = 0;
        for (Row row : result) {
            readRows.put(row.key(), row.value());
            if (!keyWrites.containsKey(row.key()) && storedRows.put(row.key(), row.value()) == null) {
                byteCount += row.key().length + row.value().length;
            }
        }
        spans.forEach(span -> requireNonNull(loadedKeys).addRead(span, readRows));
        return byteCount;
    }

    /** Computes the current rows from the stored ones and the writes. */
    void mergeWrites() {
        rows.clear();
        rows.putAll(storedRows);
        getWrites().forEach(write -> write.applyTo(rows));
    }

    private LoadedKeys startReadingOnDemand() {
        LoadedKeys loaded = new LoadedKeys();
        loadedKeys = loaded;
        valuesByKey = null;
        storedRows = new TreeMap<>(Keys.ORDER);
        putInputs(storedRows);
        inputCommands.forEach(command -> command.getReads().forEach(span -> loaded.addRead(span, storedRows)));
        intervalDeletes.forEach(write -> loaded.addInterval(write.key(), ((Write.DeleteInterval) write).end()));
        mergeWrites();
        return loaded;
    }

    private void putInputs(NavigableMap<byte[], byte[]> target) {
        for (TokenRows input : inputs) {
            for (Row row : input.rows()) {
                target.put(row.key(), row.value());
            }
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        if (valuesByKey != null) {
            return valuesByKey.get(new HashedKey(key));
        }
        Write write = keyWrites.get(key);
        return write == null ? rows.get(key) : write instanceof Write.Put put ? put.value() : null;
    }

    @Override
    public boolean isWritten(byte[] key) {
        return keyWrites.containsKey(key);
    }

    @Override
    public Page scan(Span span) {
        span.selectFrom(keyWrites).values().forEach(write -> write.applyTo(rows));
        return span.readFrom(rows);
    }

    @Override
    public void write(Write write) {
        if (write instanceof Write.DeleteInterval interval) {
            valuesByKey = null;
            interval.applyTo(rows);
            keyWrites.subMap(interval.key(), interval.end()).clear();
            intervalDeletes.add(interval);
            if (loadedKeys != null && checkpoint == null) {
                loadedKeys.addInterval(interval.key(), interval.end());
            }
        } else {
            if (loadedKeys != null) {
                write.applyTo(rows);
            }
            if (valuesByKey != null) {
                valuesByKey.put(new HashedKey(write.key()), write instanceof Write.Put put ? put.value() : null);
            }
            Write replaced = keyWrites.put(write.key(), write);
            writtenBytes += write.getValueBytes() - (replaced == null ? 0 : replaced.getValueBytes());
        }
    }

    @Override
    public void addChange(Change change) {
        changes.add(new Change.Indexed(commandIndex, change));
        writtenBytes += change.countBytes();
    }

    /** Attributes the following changes to the command at {@code index} of the transaction. */
    void setCommandIndex(int index) {
        commandIndex = index;
        earlierChangeCount = changes.size();
    }

    /** In the order of the commands. */
    List<Change.Indexed> getChanges() {
        return changes;
    }

    @Override
    public void addSteps(long count) {
        stepCount += count;
    }

    int countKeyWrites() {
        return keyWrites.size();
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
    public boolean hidesExpiredRows() {
        return hidesExpiredRows;
    }

    @Override
    public ClockGaps getClockGaps() {
        return clockGaps;
    }

    /** An upper bound of the bytes of the values of {@link #getWrites} and {@link #getChanges}. */
    long getWrittenBytes() {
        return writtenBytes;
    }

    /** Writes that, in this order, have the effect of all that were made. */
    List<Write> getWrites() {
        List<Write> writes = new ArrayList<>(intervalDeletes.size() + keyWrites.size());
        writes.addAll(intervalDeletes);
        for (Write write : keyWrites.values()) {
            writes.add(write);
        }
        return writes;
    }
}

package io.rondo.protocol.execution;

import static java.util.Objects.requireNonNull;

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
import java.util.Comparator;
import java.util.List;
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

    private static final Comparator<Write> KEY_ORDER = (first, second) -> Keys.ORDER.compare(first.key(), second.key());

    /** Has all rows and writes, until a command needs their order. From then on it is null, and the trees have them. */
    private @Nullable HashedRows hashedRows = new HashedRows();

    /** The input without the deleted intervals. It lacks those of {@link #keyWrites} that no scan has needed. */
    private NavigableMap<byte[], byte[]> rows = Collections.emptyNavigableMap();

    private NavigableMap<byte[], Write> keyWrites = Collections.emptyNavigableMap();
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

    private List<Span> missingSpans = List.of();
    private @Nullable Checkpoint checkpoint;

    BatchWorkspace(Ring ring, int epoch) {
        this.ring = ring;
        this.clockGaps = ring.getClockGaps().selectForEpoch(epoch);
        this.hidesExpiredRows = ring.getFeatureLevel().hidesExpiredRows(epoch);
    }

    /** Replaces the input, which is as it was before the transaction. The writes so far stay in effect. */
    void setInput(List<TokenRows> newInputs, List<Command> commands) {
        boolean isFirstInput = inputs.isEmpty();
        inputs = newInputs;
        inputCommands = commands;
        if (isFirstInput && hashedRows != null && hashedRows.getWrites().isEmpty()) {
            hashInputs(hashedRows);
        } else {
            discardRowsReadOnDemand();
        }
    }

    private void hashInputs(HashedRows hashed) {
        for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
            List<Row> inputRows = inputs.get(inputIndex).rows();
            for (int index = 0; index < inputRows.size(); index++) {
                hashed.putInput(inputRows.get(index).key(), inputRows.get(index).value());
                if (hashed.hasLongChain()) {
                    useTrees();
                    return;
                }
            }
        }
    }

    /** Moves the rows and writes from {@link #hashedRows}, if that has them, to the trees. */
    private void useTrees() {
        HashedRows hashed = hashedRows;
        if (hashed != null) {
            hashedRows = null;
            rows = new TreeMap<>(Keys.ORDER);
            keyWrites = new TreeMap<>(Keys.ORDER);
            putInputs(rows);
            hashed.getWrites().forEach(write -> keyWrites.put(write.key(), write));
        }
    }

    void discardRowsReadOnDemand() {
        useTrees();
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
        useTrees();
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
        if (hashedRows != null && !hashedRows.hasLongChain()) {
            return hashedRows.get(key);
        }
        useTrees();
        Write write = keyWrites.get(key);
        return write == null ? rows.get(key) : write instanceof Write.Put put ? put.value() : null;
    }

    @Override
    public boolean isWritten(byte[] key) {
        return hashedRows != null ? hashedRows.isWritten(key) : keyWrites.containsKey(key);
    }

    @Override
    public Page scan(Span span) {
        useTrees();
        span.selectFrom(keyWrites).values().forEach(write -> write.applyTo(rows));
        return span.readFrom(rows);
    }

    @Override
    public void write(Write write) {
        if (write instanceof Write.DeleteInterval interval) {
            useTrees();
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
            if (hashedRows != null && hashedRows.hasLongChain()) {
                useTrees();
            }
            Write replaced = hashedRows != null ? hashedRows.putWrite(write) : keyWrites.put(write.key(), write);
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
        return hashedRows != null ? hashedRows.getWrites().size() : keyWrites.size();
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
        if (hashedRows != null) {
            return sortWrites(new ArrayList<>(hashedRows.getWrites()));
        }
        List<Write> writes = new ArrayList<>(intervalDeletes.size() + keyWrites.size());
        writes.addAll(intervalDeletes);
        for (Write write : keyWrites.values()) {
            writes.add(write);
        }
        return writes;
    }

    /** {@link #getWrites}, divided among the ascending {@code tokens}. */
    List<List<Write>> listWritesByToken(long[] tokens) {
        List<List<Write>> writesByToken = Program.createLists(tokens.length);
        for (Write write : hashedRows != null ? hashedRows.getWrites() : getWrites()) {
            writesByToken
                    .get(Arrays.binarySearch(tokens, Keys.getToken(write.key())))
                    .add(write);
        }
        if (hashedRows != null) {
            writesByToken.forEach(BatchWorkspace::sortWrites);
        }
        return writesByToken;
    }

    private static List<Write> sortWrites(List<Write> writes) {
        // Most transactions write a row and then its history, for which the set-up of a sort costs more than its work.
        if (writes.size() > 2 || (writes.size() == 2 && KEY_ORDER.compare(writes.getFirst(), writes.getLast()) > 0)) {
            writes.sort(KEY_ORDER);
        }
        return writes;
    }
}

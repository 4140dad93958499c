package io.rondo.cql.index;

import io.rondo.cql.command.IntervalUnion;
import io.rondo.cql.history.ForwardingWorkspace;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Change;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Holds back the writes of one command until {@link #flush}, and remembers the rows that it has read. Only {@link #get} sees those writes. */
final class WriteBuffer extends ForwardingWorkspace {
    private final @Nullable String refusal;
    private final NavigableMap<byte[], byte @Nullable []> initialRows = new TreeMap<>(Keys.ORDER);
    private final NavigableMap<byte[], Write> keyWrites = new TreeMap<>(Keys.ORDER);
    private final List<Write.DeleteInterval> deletedIntervals = new ArrayList<>(0);
    private final IntervalUnion deletedKeys = new IntervalUnion();
    private final List<Change> changes = new ArrayList<>(0);

    WriteBuffer(Workspace workspace, @Nullable String refusal) {
        super(workspace);
        this.refusal = refusal;
    }

    /** Whether {@link #get} can answer for {@code key} without a declared read. */
    boolean isKnown(byte[] key) {
        return initialRows.containsKey(key) || keyWrites.containsKey(key) || deletedKeys.contains(key);
    }

    /** The row before the command, or null if it was absent or has not been read. */
    byte @Nullable [] findInitialRow(byte[] key) {
        return initialRows.get(key);
    }

    /** The keys that have been written, and those that have been read in a deleted interval. */
    NavigableSet<byte[]> collectChangedKeys() {
        NavigableSet<byte[]> keys = new TreeSet<>(keyWrites.navigableKeySet());
        if (!deletedIntervals.isEmpty()) {
            initialRows.keySet().stream().filter(deletedKeys::contains).forEach(keys::add);
        }
        return keys;
    }

    void flush() {
        deletedIntervals.forEach(workspace::write);
        keyWrites.values().forEach(workspace::write);
        changes.forEach(workspace::addChange);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        Write write = keyWrites.get(key);
        if (write != null || deletedKeys.contains(key)) {
            return write instanceof Write.Put put ? put.value() : null;
        }
        if (!initialRows.containsKey(key)) {
            initialRows.put(key, workspace.get(key));
        }
        return initialRows.get(key);
    }

    @Override
    public Page scan(Span span) {
        return recordRows(span, workspace.scan(span));
    }

    @Override
    public Page scanOnDemand(Span span) {
        return recordRows(span, workspace.scanOnDemand(span));
    }

    @Override
    public void write(Write write) {
        if (write instanceof Write.DeleteInterval interval) {
            keyWrites.subMap(interval.key(), interval.end()).clear();
            deletedIntervals.add(interval);
            deletedKeys.add(interval.key(), interval.end());
        } else {
            keyWrites.put(write.key(), write);
        }
    }

    @Override
    public void addChange(Change change) {
        changes.add(change);
    }

    @Override
    public @Nullable String findRefusal() {
        return refusal;
    }

    private Page recordRows(Span span, Page page) {
        if (span.end() == null) {
            initialRows.putIfAbsent(span.start(), null);
        }
        page.rows().forEach(row -> initialRows.put(row.key(), row.value()));
        return page;
    }
}

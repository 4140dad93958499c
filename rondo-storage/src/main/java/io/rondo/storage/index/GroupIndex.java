package io.rondo.storage.index;

import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's index from each {@linkplain Keys#getGroup group} to the tokens that have its rows. Every write that may add
 * or remove a row passes through it, and each flush stores its changes atomically with the rows. A token leaves it only when a read has just
 * found no row there, and a read's instant is that of its callback, so the index never lacks a token.
 */
public final class GroupIndex {
    private static final int MAX_TOKENS_PER_READ = 64;
    private static final int MAX_CHECK_BYTES = 1 << 20;
    private static final int MAX_UNCHECKED_TOKENS = 1024;
    private static final int REBUILD_PAGE_BYTES = 64 << 10;

    private record Entry(int group, long token) {
        Span getFirstRow() {
            return new Span(Keys.getGroupStart(token, group), Keys.getGroupEnd(token, group), false, 1, Span.UNLIMITED);
        }
    }

    private record Rebuild(int number, IndexSegment segment) {}

    private final SegmentTable table;

    /** Reads rows without the index. */
    private final PageSource source;

    private final Executor loop;

    /** Entries that may be obsolete, because a row of theirs was deleted, or a scan has found none. */
    private final Set<Entry> uncheckedEntries = new LinkedHashSet<>();

    private final WriteOnceBound bufferBound = new WriteOnceBound();
    private final BitSet rebuildNumbers = new BitSet();
    private @Nullable Rebuild rebuild;

    /** While a file is being ingested, the index has tokens whose rows no read finds yet. */
    private int ingestionCount;

    private long takenSequence;

    /**
     * Creates the index of a store without rows.
     *
     * @param keyPrefix starts the keys of the stored index
     * @param loop queues tasks for the event loop
     */
    public GroupIndex(byte[] keyPrefix, PageSource source, Executor loop) {
        this.table = new SegmentTable(keyPrefix);
        this.source = source;
        this.loop = loop;
    }

    /** Loads the stored index of a store that has rows, whose last flushed write has {@code sequence}. */
    public void load(List<Row> indexRows, long sequence) {
        table.load(indexRows, sequence);
        takenSequence = sequence;
    }

    /** The rows that must be stored atomically with the writes up to {@code sequence}, in key order. */
    public List<Row> takeChangedRows(long sequence) {
        checkEntries();
        takenSequence = sequence;
        table.getFileBound().raiseTo(bufferBound.getHighestPrefix());
        return table.takeChangedRows(sequence);
    }

    /**
     * Lists the tokens of new rows, and schedules a check of those that have lost one.
     *
     * @param mayAddBytes false if the writes only replace rows, so that they do not count toward the size of their segment
     */
    public void apply(List<Write> writes, boolean mayAddBytes) {
        for (int index = 0; index < writes.size(); index++) {
            Write write = writes.get(index);
            long token = Keys.getToken(write.key());
            if (write instanceof Write.Put put) {
                int rowBytes = mayAddBytes ? put.key().length + put.value().length : 0;
                table.addRow(put.key(), rowBytes);
                if (rebuild != null && rebuild.number() == IndexSegment.getNumber(token)) {
                    rebuild.segment().addRow(put.key(), rowBytes, table.getTokenCount());
                }
            } else if (write instanceof Write.DeleteInterval interval && Keys.getToken(interval.end()) != token) {
                clearSegments(interval);
            } else {
                recordDeletion(new Entry(Keys.getGroup(write.key()), token), write.key().length);
            }
        }
    }

    /** Must see every write, even those that {@link #apply} need not. */
    public void recordWriteOnceKeys(List<Write> writes) {
        for (int index = 0; index < writes.size(); index++) {
            bufferBound.addKey(writes.get(index).key());
        }
    }

    /** Whether {@code key} is a write-once key above all of those in the table files, as that of a new request ID is. */
    public boolean isAboveAllFiles(byte[] key) {
        return table.getFileBound().excludesKey(key) && table.isBounded(IndexSegment.getNumber(Keys.getToken(key)));
    }

    /** Forgets groups that no scan will select again. Compactions remove their rows without a write. */
    public void removeGroups(IntPredicate isRetiredGroup) {
        table.updateExisting(segment -> segment.removeGroups(isRetiredGroup));
    }

    /** Adds a file's rows. Returns a row that must be durable before the ingestion, since the stored index lacks them. */
    public Row startIngestion(FileIndex file) {
        ingestionCount++;
        table.getFileBound().raiseTo(file.getWriteOnceBound().getHighestPrefix());
        file.getSegments().forEach((number, added) -> {
            table.update(number, segment -> {
                segment.addAll(added, table.getTokenCount());
                return true;
            });
            if (rebuild != null && rebuild.number() == number) {
                rebuild.segment().addAll(added, table.getTokenCount());
            }
        });
        return table.createInvalidation(takenSequence);
    }

    public void finishIngestion() {
        ingestionCount--;
        startRebuild();
    }

    /** Reads a span of several tokens, with the contract of {@link Source#read}. No key of it may be damaged. */
    public void scan(Span span, int maxBytes, Consumer<@Nullable List<Page>> callback) {
        int firstNumber = IndexSegment.getNumber(span.getFirstToken());
        // A rebuild reads all rows, so for the bound alone it waits for a reader that does so too, such as the scrub.
        if (span.group() == Keys.NO_GROUP ? !table.isBounded(firstNumber) : table.isUnknown(firstNumber)) {
            requestRebuild(firstNumber);
        }
        if (span.group() == Keys.NO_GROUP || span.isReversed() || span.byteLimit() > PageSource.MAX_PAGE_BYTES) {
            source.read(List.of(span), maxBytes, callback);
        } else {
            new GroupScan(
                            table,
                            source,
                            this::requestRebuild,
                            token -> addUncheckedEntry(new Entry(span.group(), token)),
                            span,
                            callback)
                    .advance();
        }
    }

    private void clearSegments(Write.DeleteInterval interval) {
        for (int number = IndexSegment.getNumber(Keys.getToken(interval.key()));
                number <= IndexSegment.getNumber(Keys.getToken(interval.end()));
                number++) {
            if (Keys.ORDER.compare(interval.key(), Keys.getTokenStart(IndexSegment.getFirstToken(number))) <= 0
                    && Keys.ORDER.compare(getEnd(number), interval.end()) <= 0) {
                table.replace(number, null);
            }
        }
    }

    private void recordDeletion(Entry entry, int keyLength) {
        table.update(IndexSegment.getNumber(entry.token()), segment -> {
            segment.addBytes(keyLength);
            if (segment.isListed(entry.group(), entry.token())) {
                addUncheckedEntry(entry);
            }
            return false;
        });
    }

    private void addUncheckedEntry(Entry entry) {
        uncheckedEntries.add(entry);
        if (uncheckedEntries.size() >= MAX_UNCHECKED_TOKENS) {
            checkEntries();
        }
    }

    private void checkEntries() {
        uncheckedEntries.stream()
                .gather(Gatherers.windowFixed(MAX_TOKENS_PER_READ))
                .forEach(entries -> loop.execute(() -> removeEmptyEntries(entries)));
        uncheckedEntries.clear();
    }

    private void removeEmptyEntries(List<Entry> entries) {
        source.read(entries.stream().map(Entry::getFirstRow).toList(), MAX_CHECK_BYTES, pages -> {
            for (int index = 0; pages != null && index < pages.size() && ingestionCount == 0; index++) {
                Entry entry = entries.get(index);
                if (pages.get(index).rows().isEmpty()) {
                    table.update(
                            IndexSegment.getNumber(entry.token()),
                            segment -> segment.removeToken(entry.group(), entry.token()));
                }
            }
        });
    }

    private void requestRebuild(int number) {
        rebuildNumbers.set(number);
        startRebuild();
    }

    private void startRebuild() {
        if (rebuild == null && ingestionCount == 0 && !rebuildNumbers.isEmpty()) {
            Rebuild started = new Rebuild(rebuildNumbers.nextSetBit(0), new IndexSegment());
            rebuild = started;
            continueRebuild(started, Keys.getTokenStart(IndexSegment.getFirstToken(started.number())));
        }
    }

    /** Damage ends a rebuild without a result. */
    private void continueRebuild(Rebuild current, byte[] start) {
        Span span = Span.ofInterval(start, getEnd(current.number()));
        loop.execute(() -> source.readPage(span, REBUILD_PAGE_BYTES, page -> {
            if (page != null) {
                page.rows().forEach(row -> table.getFileBound().addKey(row.key()));
                page.rows()
                        .forEach(row -> current.segment()
                                .addRow(row.key(), row.key().length + row.value().length, table.getTokenCount()));
                if (page.isTruncated()) {
                    continueRebuild(
                            current, Keys.getSuccessor(page.rows().getLast().key()));
                    return;
                }
                current.segment().markBuilt();
                table.replace(current.number(), current.segment());
            }
            rebuildNumbers.clear(current.number());
            rebuild = null;
            startRebuild();
        }));
    }

    private static byte[] getEnd(int number) {
        return Keys.getTokenEnd(IndexSegment.getLastToken(number));
    }
}

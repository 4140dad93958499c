package io.rondo.cql.history;

import io.rondo.cql.bytes.KeySpace;
import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Timestamp;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The recent writes of one token that had no request ID, during one execution. Two rows hold them. Every write replaces the
 * small <i>head</i>, and a full chunk moves from there to the <i>tail</i>.
 *
 * <pre>
 * head = chunk forgottenMillis:6 forgottenAppliedMillis:6 markCount:1 mark* padding
 * tail = chunk*                                             newest first
 * </pre>
 */
public final class WriteHistory {
    /** A write that takes longer from its driver to its commit is late. */
    public static final long LATE_MICROS = 250_000;

    /** Exceeds the Java driver's default timeout, before which it sends all copies of a request. */
    static final long RECENT_MICROS = 2_500_000;

    /** Exceeds the 35 s after which the Java driver closes a silent connection, and resends requests that have not timed out. */
    static final long RETENTION_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** Longer than TCP retransmits. A node that was paused for 10 minutes refuses the requests in its sockets. */
    private static final long MAX_IDLE_MICROS = TimeUnit.HOURS.toMicros(1);

    /** The tail keeps so many chunks for {@link #RETENTION_MICROS}. */
    private static final int RETAINED_CHUNK_COUNT = 8;

    /** The tail keeps so many chunks for {@link #RECENT_MICROS}. */
    private static final int RECENT_CHUNK_COUNT = 34;

    static final int MAX_ENTRY_COUNT = (RECENT_CHUNK_COUNT + RETAINED_CHUNK_COUNT + 1) * Chunks.MAX_ENTRY_COUNT;

    private static final int MAX_MARK_COUNT = 8;
    private static final int MILLIS_LENGTH = 6;

    /** The row cache overwrites a value of equal length in place, and otherwise copies all rows of the token. */
    private static final byte[] PADDING = new byte[85];

    private static final byte[] EMPTY_HEAD = PADDING;
    private static final byte[] EMPTY_TAIL = {};

    private final Workspace workspace;
    private final byte[] headKey;
    private final byte[] tailKey;
    private final long nowMicros;
    private byte[] head;
    private byte[] tail;
    private long forgottenMicros;
    private long forgottenAppliedMicros;

    WriteHistory(Workspace workspace, byte[] headKey, byte[] tailKey, long nowMicros) {
        this.workspace = workspace;
        this.headKey = headKey;
        this.tailKey = tailKey;
        this.nowMicros = nowMicros;
        head = loadRow(headKey, EMPTY_HEAD);
        tail = loadRow(tailKey, EMPTY_TAIL);
        int offset = Chunks.getEndOffset(head, 0);
        forgottenMicros = 1000 * ByteReader.getFixed(head, offset, MILLIS_LENGTH);
        forgottenAppliedMicros = 1000 * ByteReader.getFixed(head, offset + MILLIS_LENGTH, MILLIS_LENGTH);
    }

    /** Whether {@code row} belongs to a history or is a receipt of release 0.6.0, and the sweep may delete it. Both start with their time. */
    public static boolean isExpired(Row row, long timestampMicros) {
        byte keySpace = row.key()[Keys.TOKEN_LENGTH];
        return (keySpace == KeySpace.WRITE_HISTORY || keySpace == KeySpace.WRITE_RECEIPT)
                && Math.abs(Timestamp.toClusterMicros(timestampMicros)
                                - Timestamp.toClusterMicros(Chunks.getNewestMicros(row.value(), 0)))
                        > MAX_IDLE_MICROS;
    }

    static byte[] createHeadKey(long token) {
        byte[] key = Keys.allocate(token, 1);
        key[Keys.TOKEN_LENGTH] = KeySpace.WRITE_HISTORY;
        return key;
    }

    static byte[] createTailKey(byte[] headKey) {
        return Keys.getSuccessor(headKey);
    }

    /** A row from the future has been restored from a cluster with another time, and describes no write of this one. */
    private byte[] loadRow(byte[] key, byte[] emptyValue) {
        byte[] value = workspace.get(key);
        return value == null || Chunks.getNewestMicros(value, 0) > nowMicros ? emptyValue : value;
    }

    int getNextSequence() {
        return Chunks.getEndSequence(head, 0);
    }

    /** The time of the newest entry that has been dropped, among the applied ones if {@code mustBeApplied}. It is 0 if none has. */
    long getForgottenMicros(boolean mustBeApplied) {
        return mustBeApplied ? forgottenAppliedMicros : forgottenMicros;
    }

    /** Whether one of the last few entries has {@code fingerprint}, and is recent. */
    boolean hasRecentEntry(long fingerprint) {
        HistoryEntry entry = Chunks.findEntry(head, 0, fingerprint, false, getNextSequence());
        return entry != null && entry.isRecent(nowMicros);
    }

    /** The newest entry before {@code endSequence} with {@code fingerprint}, among the applied ones if {@code mustBeApplied}. */
    @Nullable
    HistoryEntry findEntry(long fingerprint, boolean mustBeApplied, int endSequence) {
        if (fingerprint == WriteIdentity.NO_FINGERPRINT) {
            return null;
        }
        HistoryEntry entry = Chunks.findEntry(head, 0, fingerprint, mustBeApplied, endSequence);
        for (int offset = 0; entry == null && offset < tail.length; offset = Chunks.getEndOffset(tail, offset)) {
            entry = Chunks.findEntry(tail, offset, fingerprint, mustBeApplied, endSequence);
        }
        return entry;
    }

    @Nullable
    RowMark findMark(int keysHash) {
        int index = findMarkIndex(keysHash);
        return index < 0 ? null : RowMark.read(new ByteReader(head, getMarkOffset(index)));
    }

    /**
     * Stores an entry for each fingerprint of {@code identity}.
     *
     * @param mark null if the write was not applied
     * @param isRepeated whether an equal write has run. Only such writes use marks, so only they increase their number.
     */
    void addWrite(WriteIdentity identity, @Nullable RowMark mark, boolean isRepeated) {
        if (identity.contentFingerprint() != WriteIdentity.NO_FINGERPRINT) {
            addEntry(identity.contentFingerprint(), identity.coordinator(), mark, isRepeated);
        }
        if (identity.exactFingerprint() != WriteIdentity.NO_FINGERPRINT) {
            addEntry(identity.exactFingerprint(), identity.coordinator(), mark, isRepeated);
        }
        workspace.write(new Write.Put(headKey, head));
    }

    private void addEntry(long fingerprint, CoordinatorId coordinator, @Nullable RowMark mark, boolean isRepeated) {
        int entryCount = Chunks.getEntryCount(head, 0);
        int droppedCount = 0;
        while (droppedCount < entryCount
                && nowMicros - Chunks.getEntryMicros(head, 0, droppedCount) > RETENTION_MICROS) {
            recordDrop(Chunks.getEntryMicros(head, 0, droppedCount++), true);
        }
        boolean wasIdle = droppedCount == entryCount;
        if (entryCount - droppedCount == Chunks.MAX_ENTRY_COUNT) {
            moveChunkToTail();
            droppedCount = entryCount;
        }
        ByteWriter writer = Writers.takeScratch();
        Chunks.writeExtended(writer, head, droppedCount, fingerprint, coordinator, mark != null, nowMicros);
        int maxMarkCount = isRepeated ? MAX_MARK_COUNT : wasIdle ? 1 : Math.max(1, getMarkCount());
        writer.writeFixed(Math.ceilDiv(forgottenMicros, 1000), MILLIS_LENGTH)
                .writeFixed(Math.ceilDiv(forgottenAppliedMicros, 1000), MILLIS_LENGTH);
        writeMarks(writer, mark, maxMarkCount);
        while (writer.getLength() % PADDING.length != 0 || (!wasIdle && writer.getLength() < head.length)) {
            writer.writeRaw(PADDING, 0, PADDING.length - writer.getLength() % PADDING.length);
        }
        head = Writers.releaseToArray(writer);
    }

    /** Chunks of failed conditions are dropped first, so that the losers of a contended row do not displace its winners. */
    private void moveChunkToTail() {
        ByteWriter writer = Writers.takeScratch().writeRaw(head, 0, Chunks.getEndOffset(head, 0));
        int appliedCount = 1;
        int failedCount = 1;
        for (int offset = 0; offset < tail.length; offset = Chunks.getEndOffset(tail, offset)) {
            long micros = Chunks.getNewestMicros(tail, offset);
            boolean hasApplied = Chunks.mayHaveAppliedEntry(tail, offset);
            int count = hasApplied ? appliedCount++ : failedCount++;
            if (nowMicros - micros <= RETENTION_MICROS
                    && count
                            < ((hasApplied && nowMicros - micros <= RECENT_MICROS)
                                    ? RECENT_CHUNK_COUNT
                                    : RETAINED_CHUNK_COUNT)) {
                writer.writeRaw(tail, offset, Chunks.getEndOffset(tail, offset) - offset);
            } else {
                recordDrop(micros, hasApplied);
            }
        }
        tail = Writers.releaseToArray(writer);
        workspace.write(new Write.Put(tailKey, tail));
    }

    private void recordDrop(long micros, boolean mayBeApplied) {
        forgottenMicros = Math.max(forgottenMicros, micros);
        forgottenAppliedMicros = Math.max(forgottenAppliedMicros, mayBeApplied ? micros : 0);
    }

    /** Writes {@code newMark} first, and then the newest marks of other rows. */
    private void writeMarks(ByteWriter writer, @Nullable RowMark newMark, int maxMarkCount) {
        if (newMark == null) {
            writer.writeByte(getMarkCount()).writeRaw(head, getMarkOffset(0), getMarkCount() * RowMark.ENCODED_LENGTH);
            return;
        }
        int replacedIndex = findMarkIndex(newMark.keysHash());
        int markCount = Math.min(maxMarkCount, getMarkCount() + (replacedIndex < 0 ? 1 : 0));
        newMark.write(writer.writeByte(markCount));
        for (int index = 0; index < markCount - 1; index++) {
            int sourceIndex = replacedIndex >= 0 && index >= replacedIndex ? index + 1 : index;
            writer.writeRaw(head, getMarkOffset(sourceIndex), RowMark.ENCODED_LENGTH);
        }
    }

    private int findMarkIndex(int keysHash) {
        for (int index = 0; index < getMarkCount(); index++) {
            if ((int) ByteReader.getFixed(head, getMarkOffset(index), Integer.BYTES) == keysHash) {
                return index;
            }
        }
        return -1;
    }

    private int getMarkCount() {
        return head[getMarkOffset(0) - 1];
    }

    private int getMarkOffset(int index) {
        return Chunks.getEndOffset(head, 0) + 2 * MILLIS_LENGTH + 1 + index * RowMark.ENCODED_LENGTH;
    }
}

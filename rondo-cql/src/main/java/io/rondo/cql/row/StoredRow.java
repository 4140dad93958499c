package io.rondo.cql.row;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.StructType;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.txn.Timestamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of the live cells of a row, ordered by column ID and then as the elements of their column. An instance can be
 * reused for any number of rows.
 *
 * <p>A decoded cell takes up to 30 times its stored size. So only the first cells are kept decoded, and the others are decoded
 * on each access, from the nearest entry of a sparse index.
 *
 * <p>Stored as the format version, flags and the newest write time, and then the cells. {@link RowEncoder} writes that.
 */
public final class StoredRow {
    static final int FORMAT_VERSION = 1;
    static final int HEADER_LENGTH = 2 + Long.BYTES;

    private static final int ROW_FLAGS_OFFSET = 1;

    /** A restore converts the write times only if the two clusters' times differ by more. */
    private static final long MAX_RESTORED_LEAD_MICROS = 1_000_000;

    /** Above the number of columns of a table. */
    private static final int DEFAULT_MAX_DECODED_CELLS = 1100;

    private static final int MAX_POOLED_CELLS = 256;
    private static final int CELLS_PER_INDEX_ENTRY = 16;
    private static final byte[] NO_BYTES = new byte[0];
    private static final int[] NO_COLUMNS = new int[0];

    private final int maxDecodedCount;

    /** The first {@link #decodedCount} belong to the current row, and the others await reuse. */
    private final ObjectArrayList<Cell> decodedCells = new ObjectArrayList<>(4);

    /** The sparse index: for each entry, the index of a live cell and its offset in {@link #bytes}. */
    private final IntArrayList entryIndexes = new IntArrayList();

    private final IntArrayList entryOffsets = new IntArrayList();
    private final ByteReader reader = new ByteReader(NO_BYTES);
    private final Cell scratchCell = new Cell();
    private byte[] bytes = NO_BYTES;
    private int[] droppedColumnIds = NO_COLUMNS;
    private long readMicros;
    private ClockGaps clockGaps = ClockGaps.NONE;
    private long newestMicros;
    private int cellCount;
    private int decodedCount;
    private int storedCellCount;

    /** 0 until {@link #isOutlived} needs it. */
    private long maxRemainingMicros;

    /** The index of the next live cell of {@link #reader}. */
    private int cursorIndex;

    /** The cell index of the first entry after {@link #reader}, or {@link #cellCount}. */
    private int cursorEndIndex;

    public StoredRow() {
        this(DEFAULT_MAX_DECODED_CELLS);
    }

    public StoredRow(int maxDecodedCount) {
        this.maxDecodedCount = maxDecodedCount;
    }

    /** A new instance after {@link #load}, with all columns. */
    public static StoredRow decode(byte @Nullable [] encoded, long nowMicros, ClockGaps gaps) {
        return new StoredRow().load(encoded, nowMicros, gaps, NO_COLUMNS);
    }

    /** A new instance that also shows the expired cells. */
    public static StoredRow decodeAll(byte @Nullable [] encoded) {
        return decode(encoded, Long.MIN_VALUE, ClockGaps.NONE);
    }

    /** Refuses a row that a later release has written in another format. */
    public static void checkFormat(byte[] encoded) {
        if (encoded[0] != FORMAT_VERSION) {
            throw invalid("A stored row has format version " + Byte.toUnsignedInt(encoded[0])
                    + ", which this release cannot read");
        }
    }

    /**
     * Shows the cells of {@code encoded} that have not expired at {@code nowMicros}. Null is the empty row.
     *
     * @param ignoredColumnIds sorted
     */
    public StoredRow load(byte @Nullable [] encoded, long nowMicros, ClockGaps gaps, int[] ignoredColumnIds) {
        clear();
        if (encoded == null) {
            return this;
        }
        checkFormat(encoded);
        bytes = encoded;
        readMicros = nowMicros;
        clockGaps = gaps;
        droppedColumnIds = ignoredColumnIds;
        newestMicros = reader.reset(encoded, HEADER_LENGTH - Long.BYTES).readLong();
        decodeFirstCells();
        indexRemainingCells();
        return this;
    }

    /** Shows the current cells of {@code other}, also after that is cleared. */
    void copyFrom(StoredRow other) {
        load(other.cellCount == 0 ? null : other.bytes, other.readMicros, other.clockGaps, other.droppedColumnIds);
    }

    /** Empties the row, and releases the array that its cells refer to. */
    public void clear() {
        if (decodedCells.size() > MAX_POOLED_CELLS) {
            decodedCells.size(MAX_POOLED_CELLS);
        }
        for (int index = Math.min(decodedCount, decodedCells.size() - 1); index >= 0; index--) {
            decodedCells.get(index).clear();
        }
        if (!entryIndexes.isEmpty()) {
            entryIndexes.clear();
            entryIndexes.trim();
            entryOffsets.clear();
            entryOffsets.trim();
        }
        cellCount = 0;
        decodedCount = 0;
        storedCellCount = 0;
        maxRemainingMicros = 0;
        cursorEndIndex = 0;
        bytes = NO_BYTES;
        scratchCell.clear();
        reader.reset(NO_BYTES, 0);
    }

    /** Whether {@code encoded} has no cell. Such a row is never stored, but a scan leaves it in place of an expired one. */
    public static boolean isEmpty(byte[] encoded) {
        return encoded.length == HEADER_LENGTH;
    }

    /** The newest write time of {@code encoded}, or 0 if it is in an unknown format. */
    public static long readNewestMicros(byte[] encoded) {
        return encoded[0] == FORMAT_VERSION ? ByteReader.getFixed(encoded, HEADER_LENGTH - Long.BYTES, Long.BYTES) : 0;
    }

    /** False for a table row in an unknown format. */
    public static boolean hasTtl(byte[] encoded) {
        return encoded[0] == FORMAT_VERSION && (encoded[ROW_FLAGS_OFFSET] & Cell.HAS_TTL) != 0;
    }

    /** Whether a cell of the table row {@code encoded} expires after {@code afterMicros} and by {@code byMicros}. */
    public static boolean expiresBetween(byte[] encoded, long afterMicros, long byMicros, ClockGaps gaps) {
        return hasTtl(encoded)
                && decode(encoded, afterMicros, gaps).getAllCells().stream()
                        .anyMatch(cell -> cell.getRemainingMicros(byMicros, gaps) <= 0);
    }

    /** The table row {@code encoded} without the cells that have expired at {@code nowMicros}, or null if it no longer exists then. */
    public static byte @Nullable [] removeExpiredCells(byte[] encoded, long nowMicros, ClockGaps gaps) {
        if (!hasTtl(encoded)) {
            return encoded;
        }
        ByteReader reader = new ByteReader(encoded, HEADER_LENGTH - Long.BYTES);
        long newestMicros = reader.readLong();
        boolean hasExpiredCell = false;
        boolean isLive = false;
        for (Cell cell = new Cell(); reader.isReadable(); ) {
            boolean isExpired = cell.read(reader, newestMicros).getRemainingMicros(nowMicros, gaps) <= 0;
            hasExpiredCell |= isExpired;
            isLive |= !isExpired && cell.getColumnId() != Cell.EXACT_CLUSTERING;
        }
        if (!hasExpiredCell) {
            return encoded;
        }
        return isLive ? decode(encoded, nowMicros, gaps).encode() : null;
    }

    /** The table row {@code encoded} with its write and expiry times moved by {@code micros}, if a cell has a TTL. */
    public static byte[] shiftIfExpiring(byte[] encoded, long micros) {
        if (!hasTtl(encoded)) {
            return encoded;
        }
        ByteBuffer shifted = ByteBuffer.wrap(encoded.clone());
        int offset = HEADER_LENGTH - Long.BYTES;
        return shifted.putLong(offset, shifted.getLong(offset) + micros).array();
    }

    /** Whether the table row {@code encoded} has a TTL, and a wrong clock of release 0.4.0 has dated it after {@code nowMicros}. */
    public static boolean isPostdated(byte[] encoded, long nowMicros, boolean checksOnlyTtlCells) {
        long maxWriteMicros = Timestamp.toClusterMicros(nowMicros) + MAX_RESTORED_LEAD_MICROS;
        return hasTtl(encoded)
                && ByteBuffer.wrap(encoded).getLong(HEADER_LENGTH - Long.BYTES) > maxWriteMicros
                && (!checksOnlyTtlCells
                        || decodeAll(encoded).getAllCells().stream()
                                .anyMatch(cell -> cell.getTtlSeconds() > 0 && cell.getWriteMicros() > maxWriteMicros));
    }

    /** The table row {@code encoded} without its expired cells, and with no write time after {@code nowMicros}, so that each TTL runs. */
    public static byte[] clampWriteTimes(byte[] encoded, long nowMicros, ClockGaps gaps, boolean clampsOnlyTtlCells) {
        RowEncoder encoder = new RowEncoder();
        for (Cell cell : decode(encoded, nowMicros, gaps).getAllCells()) {
            long writeMicros = clampsOnlyTtlCells && cell.getTtlSeconds() == 0
                    ? cell.getWriteMicros()
                    : Math.min(cell.getWriteMicros(), Timestamp.toClusterMicros(nowMicros));
            encoder.addCell(Cell.ofTtlMicros(
                    cell.getColumnId(), cell.getKey(), cell.getValue(), writeMicros, cell.getTtlMicros()));
        }
        return encoder.toArray();
    }

    public byte[] encode() {
        RowEncoder encoder = new RowEncoder();
        encoder.addCells(this, 0, cellCount);
        return encoder.toArray();
    }

    public int getCellCount() {
        return cellCount;
    }

    /** Includes the cells that have expired or are ignored. */
    public int getStoredCellCount() {
        return storedCellCount;
    }

    /** Whether the row exists for CQL. */
    public boolean isLive() {
        return cellCount > 0 && getColumnId(cellCount - 1) != Cell.EXACT_CLUSTERING;
    }

    /** Takes constant time if {@code index} follows that of the previous call, and otherwise logarithmic time. */
    public Cell getCell(int index) {
        return index < decodedCount ? decodedCells.get(index) : readCell(index, new Cell());
    }

    /** A view of the cells of a column. */
    public List<Cell> getCells(int columnId) {
        int startIndex = findFirstIndex(columnId, 0);
        return new CellList(
                findFirstIndex(columnId + 1, startIndex) - startIndex, index -> getCell(startIndex + index));
    }

    public @Nullable Cell findCell(int columnId) {
        int index = findFirstIndex(columnId, 0);
        Cell cell = index < cellCount ? getCell(index) : null;
        return cell != null && cell.getColumnId() == columnId ? cell : null;
    }

    /** The first index from {@code startIndex} whose cell has at least {@code columnId}, or else {@link #getCellCount}. */
    public int findFirstIndex(int columnId, int startIndex) {
        int low = startIndex;
        int high = cellCount;
        while (low < high) {
            // A caller that visits adjacent single-cell columns needs no binary search.
            int middle = low <= startIndex + 1 ? low : (low + high) >>> 1;
            if (getColumnId(middle) < columnId) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The serialized value of a column of {@code type}, or null. */
    public @Nullable ByteView findValue(int columnId, DataType type) {
        Cell first = findCell(columnId);
        if (first == null) {
            return null;
        }
        return type instanceof NativeType || !type.isMultiCell()
                ? first.getValue()
                : ByteView.of(packCells(columnId, type));
    }

    private byte[] packCells(int columnId, DataType type) {
        List<Cell> cells = getCells(columnId);
        if (type instanceof CollectionType) {
            ByteWriter writer = Writers.create(64).writeInt(cells.size());
            for (Cell cell : cells) {
                ByteView key = cell.getKey();
                if (key != null) {
                    writer.writeInt(key.getLength()).writeRaw(key);
                }
                if (!(type instanceof SetType)) {
                    writer.writeInt(cell.getValue().getLength()).writeRaw(cell.getValue());
                }
            }
            return writer.toArray();
        }
        List<byte @Nullable []> fields = new ArrayList<>(
                Collections.<byte @Nullable []>nCopies(type.getSubtypes().size(), null));
        for (Cell cell : cells) {
            int index = (int) requireNonNull(cell.getKey()).toLong();
            if (index < fields.size()) {
                fields.set(index, cell.getValue().toArray());
            }
        }
        return StructType.pack(fields);
    }

    /** Whether a cell of this row expires later than {@code cell}. Takes linear time once for each row. */
    boolean isOutlived(Cell cell) {
        if (cell.getTtlSeconds() == 0) {
            return false;
        }
        if (maxRemainingMicros == 0) {
            maxRemainingMicros = getAllCells().stream()
                    .filter(other -> other.getColumnId() != Cell.EXACT_CLUSTERING)
                    .mapToLong(other -> other.getRemainingMicros(readMicros, clockGaps))
                    .max()
                    .orElseThrow();
        }
        return cell.getRemainingMicros(readMicros, clockGaps) < maxRemainingMicros;
    }

    public List<Cell> getAllCells() {
        return new CellList(cellCount, this::getCell);
    }

    private void decodeFirstCells() {
        while (reader.isReadable() && decodedCount < maxDecodedCount) {
            storedCellCount++;
            if (decodedCount == decodedCells.size()) {
                decodedCells.add(new Cell());
            }
            if (isVisible(decodedCells.get(decodedCount).read(reader, newestMicros))) {
                decodedCount++;
            }
        }
        cellCount = decodedCount;
    }

    /** Expired cells count towards the distance between entries, so that no access skips many of them. */
    private void indexRemainingCells() {
        for (int distance = CELLS_PER_INDEX_ENTRY; reader.isReadable(); distance++) {
            storedCellCount++;
            int offset = reader.getOffset();
            if (isVisible(scratchCell.read(reader, newestMicros))) {
                if (distance >= CELLS_PER_INDEX_ENTRY) {
                    entryIndexes.add(cellCount);
                    entryOffsets.add(offset);
                    distance = 0;
                }
                cellCount++;
            }
        }
    }

    private boolean isVisible(Cell cell) {
        return cell.getRemainingMicros(readMicros, clockGaps) > 0
                && Arrays.binarySearch(droppedColumnIds, cell.getColumnId()) < 0;
    }

    private int getColumnId(int index) {
        return (index < decodedCount ? decodedCells.get(index) : readCell(index, scratchCell)).getColumnId();
    }

    private Cell readCell(int index, Cell target) {
        if (index < cursorIndex || index >= cursorEndIndex) {
            int position = Arrays.binarySearch(entryIndexes.elements(), 0, entryIndexes.size(), index);
            int entry = position >= 0 ? position : -position - 2;
            reader.reset(bytes, entryOffsets.getInt(entry));
            cursorIndex = entryIndexes.getInt(entry);
            cursorEndIndex = entry + 1 < entryIndexes.size() ? entryIndexes.getInt(entry + 1) : cellCount;
        }
        while (cursorIndex <= index) {
            if (isVisible(target.read(reader, newestMicros))) {
                cursorIndex++;
            }
        }
        return target;
    }
}

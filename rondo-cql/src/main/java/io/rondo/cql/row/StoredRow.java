package io.rondo.cql.row;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.StructType;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.txn.Timestamp;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cells of a row, ordered by column ID and then as the elements of their column. Their values are views of the stored
 * row or of a command, so only {@link #encode} copies them. An instance can be reused for any number of rows.
 *
 * <p>Stored as the format version, flags and the newest write time, then for each cell a varint of its column ID and
 * flags, its optional age, TTL and key, and its value.
 */
public final class StoredRow {
    private static final int FORMAT_VERSION = 1;
    private static final int HAS_AGE = 1;
    private static final int HAS_TTL = 2;
    private static final int HAS_KEY = 4;
    private static final int FLAG_BITS = 3;
    private static final int ROW_FLAGS_OFFSET = 1;
    private static final int HEADER_LENGTH = 2 + Long.BYTES;
    private static final int LOWEST_COLUMN_ID = Cell.EXACT_CLUSTERING;

    /** A restore converts the write times only if the two clusters' times differ by more. */
    private static final long MAX_RESTORED_LEAD_MICROS = 1_000_000;

    private static final int MAX_POOLED_CELLS = 256;
    private static final byte[] NO_BYTES = new byte[0];

    private final ObjectArrayList<Cell> cells = new ObjectArrayList<>(4);
    private final ByteReader reader = new ByteReader(NO_BYTES);

    /** The cells that this instance has created and may reuse. The first {@code usedCellCount} belong to the current row. */
    private final List<Cell> cellPool = new ArrayList<>(4);

    private int usedCellCount;

    /** A new instance after {@link #load}. */
    public static StoredRow decode(byte @Nullable [] encoded, long nowMicros) {
        return new StoredRow().load(encoded, nowMicros);
    }

    /** Replaces the cells by those of {@code encoded} that have not expired at {@code nowMicros}. Null is the empty row. */
    public StoredRow load(byte @Nullable [] encoded, long nowMicros) {
        clear();
        if (encoded == null) {
            return this;
        }
        if (encoded[0] != FORMAT_VERSION) {
            throw invalid("A stored row has format version " + Byte.toUnsignedInt(encoded[0])
                    + ", which this release cannot read");
        }
        long newestMicros = reader.reset(encoded, HEADER_LENGTH - Long.BYTES).readLong();
        while (reader.getRemaining() > 0) {
            int header = reader.readVarint();
            long writeMicros = (header & HAS_AGE) == 0 ? newestMicros : newestMicros - reader.readVarlong();
            int ttlSeconds = (header & HAS_TTL) == 0 ? 0 : reader.readVarint();
            byte[] key = (header & HAS_KEY) == 0 ? null : reader.readBytes();
            Cell cell = allocateCell();
            cell.setHeader((header >>> FLAG_BITS) + LOWEST_COLUMN_ID, key, writeMicros, ttlSeconds);
            reader.readBytesInto(cell.getValue());
            if (cell.getRemainingMicros(nowMicros) > 0) {
                cells.add(cell);
            }
        }
        return this;
    }

    /** Replaces the cells by those of {@code other}, which stay valid until that is cleared. */
    public StoredRow copyFrom(StoredRow other) {
        clear();
        for (int index = 0; index < other.cells.size(); index++) {
            cells.add(other.cells.get(index));
        }
        return this;
    }

    /** Empties the row, and releases the arrays that its cells refer to. */
    public void clear() {
        for (int index = 0; index < usedCellCount; index++) {
            cellPool.get(index).clear();
        }
        usedCellCount = 0;
        cells.clear();
        cells.trim(MAX_POOLED_CELLS);
        reader.reset(NO_BYTES, 0);
    }

    /** A cell that the caller can add to this row. */
    public Cell createCell(int columnId, byte @Nullable [] key, ByteView value, long writeMicros, int ttlSeconds) {
        Cell cell = allocateCell();
        cell.setHeader(columnId, key, Timestamp.toClusterMicros(writeMicros), ttlSeconds);
        cell.getValue().set(value);
        return cell;
    }

    /** Whether {@code encoded} has no cell. Such a row is never stored, but a scan leaves it in place of an expired one. */
    public static boolean isEmpty(byte[] encoded) {
        return encoded.length == HEADER_LENGTH;
    }

    /** Whether a cell of the table row {@code encoded} expires after {@code afterMicros} and by {@code byMicros}. */
    public static boolean expiresBetween(byte[] encoded, long afterMicros, long byMicros) {
        return encoded[0] == FORMAT_VERSION
                && (encoded[ROW_FLAGS_OFFSET] & HAS_TTL) != 0
                && decode(encoded, afterMicros).cells.stream().anyMatch(cell -> cell.getRemainingMicros(byMicros) <= 0);
    }

    /** The table row {@code encoded} with its write and expiry times moved by {@code micros}, if a cell has a TTL. */
    public static byte[] shiftIfExpiring(byte[] encoded, long micros) {
        if (!expiresBetween(encoded, Long.MIN_VALUE, Long.MAX_VALUE - 1)) {
            return encoded;
        }
        ByteBuffer shifted = ByteBuffer.wrap(encoded.clone());
        int offset = HEADER_LENGTH - Long.BYTES;
        return shifted.putLong(offset, shifted.getLong(offset) + micros).array();
    }

    /** Whether the table row {@code encoded} has a TTL, and a wrong clock of release 0.4.0 has dated it after {@code nowMicros}. */
    public static boolean isPostdated(byte[] encoded, long nowMicros) {
        return encoded[0] == FORMAT_VERSION
                && (encoded[ROW_FLAGS_OFFSET] & HAS_TTL) != 0
                && ByteBuffer.wrap(encoded).getLong(HEADER_LENGTH - Long.BYTES)
                        > Timestamp.toClusterMicros(nowMicros) + MAX_RESTORED_LEAD_MICROS;
    }

    /** The table row {@code encoded} without its expired cells, and with no write time after {@code nowMicros}, so that each TTL runs. */
    public static byte[] clampWriteTimes(byte[] encoded, long nowMicros) {
        StoredRow row = decode(encoded, nowMicros);
        for (Cell cell : row.cells) {
            long writeMicros = Math.min(cell.getWriteMicros(), Timestamp.toClusterMicros(nowMicros));
            cell.setHeader(cell.getColumnId(), cell.getKey(), writeMicros, cell.getTtlSeconds());
        }
        return row.encode();
    }

    public byte[] encode() {
        long newestMicros = Long.MIN_VALUE;
        int rowFlags = 0;
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            newestMicros = Math.max(newestMicros, cell.getWriteMicros());
            rowFlags |= cell.getTtlSeconds() == 0 ? 0 : HAS_TTL;
        }
        ByteWriter writer = Writers.takeScratch()
                .writeByte(FORMAT_VERSION)
                .writeByte(rowFlags)
                .writeLong(newestMicros);
        for (int index = 0; index < cells.size(); index++) {
            writeCell(cells.get(index), newestMicros, writer);
        }
        return Writers.releaseToArray(writer);
    }

    public int getCellCount() {
        return cells.size();
    }

    /** Whether the row exists for CQL. */
    public boolean isLive() {
        return !cells.isEmpty() && cells.getLast().getColumnId() != Cell.EXACT_CLUSTERING;
    }

    /** Removes the cells of {@code columnIds}, which is sorted, and returns this row. */
    public StoredRow removeColumns(int[] columnIds) {
        if (columnIds.length > 0) {
            cells.removeIf(cell -> Arrays.binarySearch(columnIds, cell.getColumnId()) >= 0);
        }
        return this;
    }

    /** Removes the cells of all but {@code columnIds}, which is sorted, and returns this row. */
    public StoredRow retainColumns(int[] columnIds) {
        cells.removeIf(cell -> Arrays.binarySearch(columnIds, cell.getColumnId()) < 0);
        return this;
    }

    /** A modifiable view of the cells of a column. */
    public List<Cell> getCells(int columnId) {
        return cells.subList(findFirstIndex(columnId), findFirstIndex(columnId + 1));
    }

    public @Nullable Cell findCell(int columnId) {
        int index = findFirstIndex(columnId);
        return index < cells.size() && cells.get(index).getColumnId() == columnId ? cells.get(index) : null;
    }

    /** Sets or, with null, removes the only cell of a single-cell column. */
    public void setCell(int columnId, @Nullable Cell cell) {
        int index = findFirstIndex(columnId);
        if (index < cells.size() && cells.get(index).getColumnId() == columnId) {
            cells.remove(index);
        }
        if (cell != null) {
            cells.add(index, cell);
        }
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
        if (type instanceof CollectionType collection) {
            List<byte[]> elements = new ArrayList<>();
            for (Cell cell : getCells(columnId)) {
                if (cell.getKey() != null) {
                    elements.add(cell.getKey());
                }
                if (!(type instanceof SetType)) {
                    elements.add(cell.getValue().toArray());
                }
            }
            return collection.pack(elements);
        }
        List<byte @Nullable []> fields = new ArrayList<>(
                Collections.<byte @Nullable []>nCopies(type.getSubtypes().size(), null));
        for (Cell cell : getCells(columnId)) {
            int index = (int) Values.toLong(requireNonNull(cell.getKey()));
            if (index < fields.size()) {
                fields.set(index, cell.getValue().toArray());
            }
        }
        return StructType.pack(fields);
    }

    private static void writeCell(Cell cell, long newestMicros, ByteWriter writer) {
        long ageMicros = newestMicros - cell.getWriteMicros();
        byte[] key = cell.getKey();
        int flags = (ageMicros == 0 ? 0 : HAS_AGE)
                | (cell.getTtlSeconds() == 0 ? 0 : HAS_TTL)
                | (key == null ? 0 : HAS_KEY);
        writer.writeVarint((cell.getColumnId() - LOWEST_COLUMN_ID) << FLAG_BITS | flags);
        if (ageMicros != 0) {
            writer.writeVarint(ageMicros);
        }
        if (cell.getTtlSeconds() != 0) {
            writer.writeVarint(cell.getTtlSeconds());
        }
        if (key != null) {
            writer.writeBytes(key);
        }
        writer.writeView(cell.getValue());
    }

    private Cell allocateCell() {
        if (usedCellCount == MAX_POOLED_CELLS) {
            return new Cell();
        }
        if (usedCellCount == cellPool.size()) {
            cellPool.add(new Cell());
        }
        return cellPool.get(usedCellCount++);
    }

    private int findFirstIndex(int columnId) {
        int low = 0;
        int high = cells.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (cells.get(middle).getColumnId() < columnId) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}

package io.rondo.cql.row;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import io.rondo.cql.bytes.ByteReader;
import io.rondo.cql.bytes.ByteWriter;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.SetType;
import io.rondo.cql.type.StructType;
import io.rondo.cql.type.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cells of a row, ordered by column ID and then as the elements of their column.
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

    private final List<Cell> cells;

    private StoredRow(List<Cell> cells) {
        this.cells = cells;
    }

    public static StoredRow createEmpty() {
        return new StoredRow(new ArrayList<>());
    }

    /** Decodes the cells of {@code encoded} that have not expired at {@code nowMicros}. Null is the empty row. */
    public static StoredRow decode(byte @Nullable [] encoded, long nowMicros) {
        StoredRow row = createEmpty();
        if (encoded == null) {
            return row;
        }
        ByteReader reader = new ByteReader(encoded);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw invalid("A stored row has format version " + version + ", which this release cannot read");
        }
        reader.skip(1);
        long newestMicros = reader.readLong();
        while (reader.getRemaining() > 0) {
            int header = reader.readVarint();
            long writeMicros = (header & HAS_AGE) == 0 ? newestMicros : newestMicros - reader.readVarlong();
            int ttlSeconds = (header & HAS_TTL) == 0 ? 0 : reader.readVarint();
            byte[] key = (header & HAS_KEY) == 0 ? null : reader.readBytes();
            Cell cell = new Cell(
                    (header >>> FLAG_BITS) + LOWEST_COLUMN_ID, key, reader.readBytes(), writeMicros, ttlSeconds);
            if (cell.getExpiryMicros() > nowMicros) {
                row.cells.add(cell);
            }
        }
        return row;
    }

    /** Decodes a row from which a command has already removed the expired cells. */
    public static StoredRow decodeAll(byte @Nullable [] encoded) {
        return decode(encoded, Long.MIN_VALUE);
    }

    /** Whether a cell of the table row {@code encoded} expires after {@code afterMicros} and by {@code byMicros}. */
    public static boolean expiresBetween(byte[] encoded, long afterMicros, long byMicros) {
        return encoded[0] == FORMAT_VERSION
                && (encoded[ROW_FLAGS_OFFSET] & HAS_TTL) != 0
                && decode(encoded, afterMicros).cells.stream().anyMatch(cell -> cell.getExpiryMicros() <= byMicros);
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

    public byte[] encode() {
        long newestMicros = Long.MIN_VALUE;
        int rowFlags = 0;
        int capacity = HEADER_LENGTH;
        for (Cell cell : cells) {
            newestMicros = Math.max(newestMicros, cell.writeMicros());
            rowFlags |= cell.ttlSeconds() == 0 ? 0 : HAS_TTL;
            capacity += cell.value().length + Long.BYTES;
        }
        ByteWriter writer = new ByteWriter(capacity)
                .writeByte(FORMAT_VERSION)
                .writeByte(rowFlags)
                .writeLong(newestMicros);
        for (Cell cell : cells) {
            long ageMicros = newestMicros - cell.writeMicros();
            byte[] key = cell.key();
            int flags = (ageMicros == 0 ? 0 : HAS_AGE)
                    | (cell.ttlSeconds() == 0 ? 0 : HAS_TTL)
                    | (key == null ? 0 : HAS_KEY);
            writer.writeVarint((cell.columnId() - LOWEST_COLUMN_ID) << FLAG_BITS | flags);
            if (ageMicros != 0) {
                writer.writeVarint(ageMicros);
            }
            if (cell.ttlSeconds() != 0) {
                writer.writeVarint(cell.ttlSeconds());
            }
            if (key != null) {
                writer.writeBytes(key);
            }
            writer.writeBytes(cell.value());
        }
        return writer.toArray();
    }

    public StoredRow copy() {
        return new StoredRow(new ArrayList<>(cells));
    }

    /** Whether the row exists for CQL. */
    public boolean isLive() {
        return !cells.isEmpty() && cells.getLast().columnId() != Cell.EXACT_CLUSTERING;
    }

    /** Removes the cells of {@code columnIds}, which is sorted, and returns this row. */
    public StoredRow removeColumns(int[] columnIds) {
        if (columnIds.length > 0) {
            cells.removeIf(cell -> Arrays.binarySearch(columnIds, cell.columnId()) >= 0);
        }
        return this;
    }

    /** A copy with only {@code columnIds}, which is sorted. */
    public StoredRow project(int[] columnIds) {
        StoredRow projection = copy();
        projection.cells.removeIf(cell -> Arrays.binarySearch(columnIds, cell.columnId()) < 0);
        return projection;
    }

    /** A modifiable view of the cells of a column. */
    public List<Cell> getCells(int columnId) {
        return cells.subList(findFirstIndex(columnId), findFirstIndex(columnId + 1));
    }

    public @Nullable Cell findCell(int columnId) {
        int index = findFirstIndex(columnId);
        return index < cells.size() && cells.get(index).columnId() == columnId ? cells.get(index) : null;
    }

    /** Sets or, with null, removes the only cell of a single-cell column. */
    public void setCell(int columnId, @Nullable Cell cell) {
        int index = findFirstIndex(columnId);
        if (index < cells.size() && cells.get(index).columnId() == columnId) {
            cells.remove(index);
        }
        if (cell != null) {
            cells.add(index, cell);
        }
    }

    /** The serialized value of a column of {@code type}, or null. */
    public byte @Nullable [] getValue(int columnId, DataType type) {
        Cell first = findCell(columnId);
        if (first == null) {
            return null;
        }
        if (type instanceof NativeType || !type.isMultiCell()) {
            return first.value();
        }
        if (type instanceof CollectionType collection) {
            List<byte[]> elements = new ArrayList<>();
            for (Cell cell : getCells(columnId)) {
                if (cell.key() != null) {
                    elements.add(cell.key());
                }
                if (!(type instanceof SetType)) {
                    elements.add(cell.value());
                }
            }
            return collection.pack(elements);
        }
        List<byte @Nullable []> fields = new ArrayList<>(
                Collections.<byte @Nullable []>nCopies(type.getSubtypes().size(), null));
        for (Cell cell : getCells(columnId)) {
            int index = (int) Values.toLong(requireNonNull(cell.key()));
            if (index < fields.size()) {
                fields.set(index, cell.value());
            }
        }
        return StructType.pack(fields);
    }

    private int findFirstIndex(int columnId) {
        int low = 0;
        int high = cells.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (cells.get(middle).columnId() < columnId) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}

package io.rondo.cql.row;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.bytes.Writers;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a {@link StoredRow} from its cells, in order, while it holds only a few of them as objects. A cell stores its age relative
 * to the newest one, which is known last. So the others wait in segments that are encoded as rows of their own.
 */
public final class RowEncoder {
    /** A longer row, or a longer result of a command, ends in {@link #createLengthError}. */
    public static final int MAX_LENGTH = 64 << 20;

    private static final int CELLS_PER_SEGMENT = 2048;
    private static final int MAX_SCRATCH_LENGTH = 4096;

    private final List<Cell> pendingCells = new ArrayList<>();
    private final ByteWriter scratchWriter = Writers.create(0);
    private final List<byte[]> segments = new ArrayList<>();

    /** The bytes of the cells in {@link #segments}. They take at least as many in the row. */
    private long segmentBytes;

    private long newestMicros = Long.MIN_VALUE;
    private long pendingValueBytes;
    private int rowFlags;
    private boolean isLive;

    /** Outcomes store this text, so it must be equal in all releases. */
    public static CqlException createLengthError() {
        return invalid("A value or request exceeds the limit of " + MAX_LENGTH + " bytes");
    }

    /** {@code cell} must stay constant until {@link #clear}. */
    public void addCell(Cell cell) {
        newestMicros = Math.max(newestMicros, cell.getWriteMicros());
        rowFlags |= cell.getTtlSeconds() == 0 ? 0 : Cell.HAS_TTL;
        isLive = cell.getColumnId() != Cell.EXACT_CLUSTERING;
        pendingCells.add(cell);
        // A value may be a serialized copy of a collection, which only this cell retains.
        pendingValueBytes += cell.getValue().getLength();
        if (pendingCells.size() == CELLS_PER_SEGMENT || segmentBytes + pendingValueBytes > MAX_LENGTH) {
            encodeSegment();
        }
    }

    public void addCells(StoredRow row, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            addCell(row.getCell(index));
        }
    }

    /** As {@link StoredRow#isLive}. */
    public boolean isLive() {
        return isLive;
    }

    /** Whether the row is already known to exceed {@link #MAX_LENGTH}, so that further cells change nothing. */
    public boolean isOversized() {
        return segmentBytes > MAX_LENGTH;
    }

    /** The length of {@link #toArray}. Throws {@link #createLengthError} above {@link #MAX_LENGTH}. */
    public int computeLength() {
        if (isOversized()) {
            throw createLengthError();
        }
        long length = StoredRow.HEADER_LENGTH + countPendingBytes();
        for (int index = 0; index < segments.size(); index++) {
            length += transcodeSegment(segments.get(index), null);
        }
        if (length > MAX_LENGTH) {
            throw createLengthError();
        }
        return (int) length;
    }

    public byte[] toArray() {
        ByteWriter writer = startRow(computeLength());
        for (int index = 0; index < segments.size(); index++) {
            transcodeSegment(segments.get(index), writer);
        }
        return finishRow(writer);
    }

    public void clear() {
        pendingCells.clear();
        pendingValueBytes = 0;
        segments.clear();
        segmentBytes = 0;
        newestMicros = Long.MIN_VALUE;
        rowFlags = 0;
        isLive = false;
    }

    private void encodeSegment() {
        long byteCount = countPendingBytes();
        segmentBytes += byteCount;
        if (isOversized()) {
            segments.clear();
        } else {
            segments.add(finishRow(startRow(StoredRow.HEADER_LENGTH + (int) byteCount)));
        }
        pendingCells.clear();
        pendingValueBytes = 0;
    }

    private long countPendingBytes() {
        long byteCount = 0;
        for (int index = 0; index < pendingCells.size(); index++) {
            byteCount += pendingCells.get(index).getEncodedLength(newestMicros);
        }
        return byteCount;
    }

    private ByteWriter startRow(int length) {
        return (length <= MAX_SCRATCH_LENGTH ? scratchWriter.clear() : Writers.create(length))
                .writeByte(StoredRow.FORMAT_VERSION)
                .writeByte(rowFlags)
                .writeLong(newestMicros);
    }

    private byte[] finishRow(ByteWriter writer) {
        for (int index = 0; index < pendingCells.size(); index++) {
            pendingCells.get(index).write(writer, newestMicros);
        }
        return writer.toArray();
    }

    /** Returns the length of the cells of {@code segment} with their final ages, and writes them unless {@code writer} is null. */
    private long transcodeSegment(byte[] segment, @Nullable ByteWriter writer) {
        ByteReader reader = new ByteReader(segment, StoredRow.HEADER_LENGTH - Long.BYTES);
        long segmentMicros = reader.readLong();
        Cell cell = new Cell();
        long byteCount = 0;
        while (reader.isReadable()) {
            byteCount += cell.read(reader, segmentMicros).getEncodedLength(newestMicros);
            if (writer != null) {
                cell.write(writer, newestMicros);
            }
        }
        return byteCount;
    }
}

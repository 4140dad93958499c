package io.rondo.cql.plan;

import io.netty.buffer.ByteBuf;
import io.rondo.cql.bytes.Writers;
import io.rondo.cql.row.Limits;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of the rows of a result, as the native protocol encodes them: each is a length of 4 bytes and its content. */
public final class ResultRows {
    private static final int NULL_LENGTH = -1;

    private final ByteWriter content = Writers.create(64);
    private int rowCount;

    public int getRowCount() {
        return rowCount;
    }

    public int getByteCount() {
        return content.getLength();
    }

    /** Appends the next value of the current row. */
    public void addValue(@Nullable ByteView value) {
        int length = value == null ? 0 : value.getLength();
        Limits.check(
                "size in bytes of a result without paging",
                (long) getByteCount() + Integer.BYTES + length,
                Limits.MAX_RESULT_BYTES);
        if (value == null) {
            content.writeInt(NULL_LENGTH);
        } else {
            content.writeInt(length).writeRaw(value);
        }
    }

    public void finishRow() {
        rowCount++;
    }

    public void addRow(byte[] @Nullable [] values) {
        for (byte[] value : values) {
            addValue(ByteView.ofNullable(value));
        }
        finishRow();
    }

    /** Appends the row of {@code source} that lies between two of its {@linkplain #getByteCount byte counts}. */
    public void copyRow(ResultRows source, int startOffset, int endOffset) {
        ByteReader reader = source.content.toReader();
        reader.skip(startOffset);
        content.writeRaw(reader.readRaw(endOffset - startOffset));
        finishRow();
    }

    public void clear() {
        content.clear();
        rowCount = 0;
    }

    /** Writes the row count and the values. */
    public void writeTo(ByteBuf output) {
        content.copyTo(output.writeInt(rowCount));
    }

    public List<byte[] @Nullable []> decode(int columnCount) {
        ByteReader reader = content.toReader();
        List<byte[] @Nullable []> rows = new ArrayList<>(rowCount);
        while (rows.size() < rowCount) {
            byte[] @Nullable [] values = new byte[columnCount][];
            for (int index = 0; index < columnCount; index++) {
                int length = (int) reader.readFixed(Integer.BYTES);
                values[index] = length == NULL_LENGTH ? null : reader.readRaw(length);
            }
            rows.add(values);
        }
        return rows;
    }

    public ResultRows copy() {
        ResultRows copy = new ResultRows();
        copy.content.writeRaw(content.toArray());
        copy.rowCount = rowCount;
        return copy;
    }
}

package io.rondo.simulator.workload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a token. Row 0, the version row, holds the ID of the last command that wrote to the token, so that a read
 * reveals which version it saw. Every value starts with the ID of the command that wrote it.
 */
public final class TestRows {
    public static final int VERSION_ROW = 0;
    public static final int ROW_COUNT = 6;

    /** Holds the ID of the last command that a recovery with data loss has dropped. No statement names this row. */
    public static final int LOSS_ROW = 100;

    /** The writer of an absent row. Operation IDs are positive. */
    public static final int NO_WRITER = 0;

    private TestRows() {}

    public static byte[] getKey(long token, int rowIndex) {
        byte[] key = Keys.allocate(token, 1);
        key[Keys.TOKEN_LENGTH] = (byte) rowIndex;
        return key;
    }

    /** All rows of {@code token}. */
    public static Span getTokenSpan(long token) {
        return Span.ofInterval(Keys.getTokenStart(token), Keys.getTokenEnd(token));
    }

    public static int getWriterId(byte @Nullable [] value) {
        return value == null ? NO_WRITER : ByteBuffer.wrap(value).getInt();
    }

    /** The ID in the version row of {@code token} among {@code rows}. */
    public static int findVersion(long token, List<Row> rows) {
        return findWriter(token, VERSION_ROW, rows);
    }

    public static int findWriter(long token, int rowIndex, List<Row> rows) {
        byte[] key = getKey(token, rowIndex);
        return rows.stream()
                .filter(row -> Arrays.equals(row.key(), key))
                .map(row -> getWriterId(row.value()))
                .findFirst()
                .orElse(NO_WRITER);
    }

    /** A form of {@code rows} that can be compared. */
    public static ByteBuf encode(List<Row> rows) {
        ByteBuf buffer = Unpooled.buffer(Long.SIZE);
        for (Row row : rows) {
            buffer.writeBytes(row.key()).writeInt(row.value().length).writeBytes(row.value());
        }
        return buffer;
    }
}

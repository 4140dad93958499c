package io.rondo.simulator.driver;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.BatchType;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an application passes to its driver.
 *
 * @param values one for each marker of {@code text}
 * @param isIdempotent as the application has marked it, rightly or not
 */
public record Call(String text, List<Integer> values, Form form, boolean isIdempotent) {
    /** How a call is sent. */
    public enum Form {
        PREPARED,
        /** Unprepared, with its values as literals. */
        TEXT,
        /** As the prepared statement of a batch. */
        BATCH
    }

    /** A statement that reads no rows and that no driver prepares, such as DDL. */
    public static Call ofText(String text) {
        return new Call(text, List.of(), Form.TEXT, false);
    }

    public boolean isWrite() {
        return !text.startsWith("SELECT");
    }

    /** Whether both have the same text and values. */
    public boolean hasStatementOf(Call other) {
        return text.equals(other.text) && values.equals(other.values);
    }

    /** Whether a plug-in gives the call a request ID. */
    boolean writesRows() {
        return text.startsWith("UPDATE") || text.startsWith("INSERT") || text.startsWith("DELETE");
    }

    /** @param preparedId null for {@link Form#TEXT} */
    Message createMessage(byte @Nullable [] preparedId, long timestamp) {
        if (preparedId == null) {
            return new Query(formatWithLiterals(), createOptions(List.of(), timestamp));
        }
        List<ByteBuffer> buffers = values.stream()
                .map(value -> ByteBuffer.allocate(Integer.BYTES).putInt(0, value))
                .toList();
        return form == Form.PREPARED
                ? new Execute(preparedId, createOptions(buffers, timestamp))
                : new Batch(
                        BatchType.UNLOGGED,
                        List.of(preparedId),
                        List.of(buffers),
                        ConsistencyLevel.QUORUM,
                        ConsistencyLevel.SERIAL,
                        timestamp,
                        null,
                        QueryOptions.NO_NOW_IN_SECONDS);
    }

    private String formatWithLiterals() {
        return text.replace("?", "%s").formatted(values.toArray());
    }

    private static QueryOptions createOptions(List<ByteBuffer> buffers, long timestamp) {
        return new QueryOptions(
                ConsistencyLevel.QUORUM,
                buffers,
                Map.of(),
                false,
                5000,
                null,
                ConsistencyLevel.SERIAL,
                timestamp,
                null,
                QueryOptions.NO_NOW_IN_SECONDS);
    }

    @Override
    public String toString() {
        return form + (isIdempotent ? " idempotent " : " ") + formatWithLiterals();
    }
}

package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.Message;
import org.jspecify.annotations.Nullable;

/**
 * A decoded request.
 *
 * @param byteCount the length of the frame after decompression
 * @param requestId the unvalidated custom payload {@link #REQUEST_ID_KEY}
 * @param requestToken the unvalidated custom payload {@link #REQUEST_TOKEN_KEY}
 * @param requestMode the unvalidated custom payload {@link #REQUEST_MODE_KEY}
 */
public record RequestFrame(
        int streamId,
        int byteCount,
        byte @Nullable [] requestId,
        byte @Nullable [] requestToken,
        byte @Nullable [] requestMode,
        boolean isTraced,
        Message message) {
    public static final String REQUEST_ID_KEY = "request-id";
    public static final String REQUEST_TOKEN_KEY = "request-token";
    public static final String REQUEST_MODE_KEY = "request-mode";

    /** The ID of a prepared statement that the request executes, or null if it has none. */
    public byte @Nullable [] findPreparedId() {
        return switch (message) {
            case StatementMessage statement -> statement.id;
            case BatchMessage batch
            when !batch.entries.isEmpty() -> batch.entries.getFirst().id();
            default -> null;
        };
    }

    public boolean hasPagingState() {
        return message instanceof StatementMessage statement && statement.pagingState != null;
    }
}

package io.rondo.plugin.internal;

import com.datastax.oss.driver.api.core.cql.Statement;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongSupplier;

/** Generates request IDs, which are version 7 UUIDs, and attaches them to statements. Thread-safe. */
public final class RequestIds {
    public static final String PAYLOAD_KEY = "request-id";

    private final LongSupplier clockMillis;

    /** Creates a generator whose IDs carry the Unix time that {@code clockMillis} returns. */
    public RequestIds(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
    }

    /** Returns an ID with 74 cryptographically random bits, since whoever guesses an ID can abort its request. */
    public UUID generateId() {
        UUID random = UUID.randomUUID();
        return new UUID(
                (clockMillis.getAsLong() << 16) | 0x7000 | (random.getMostSignificantBits() & 0xFFF),
                random.getLeastSignificantBits());
    }

    /** Returns {@code statement} with {@code requestId} added to its custom payload. */
    public static Statement<?> attachId(Statement<?> statement, UUID requestId) {
        return statement.setCustomPayload(createPayload(statement, requestId));
    }

    /** Returns {@code statement} with {@code requestId} and the entry from {@code key} to {@code value} added to its custom payload. */
    public static Statement<?> attachId(Statement<?> statement, UUID requestId, String key, ByteBuffer value) {
        Map<String, ByteBuffer> payload = createPayload(statement, requestId);
        payload.put(key, value);
        return statement.setCustomPayload(payload);
    }

    private static Map<String, ByteBuffer> createPayload(Statement<?> statement, UUID requestId) {
        Map<String, ByteBuffer> payload = new HashMap<>(statement.getCustomPayload());
        payload.put(
                PAYLOAD_KEY,
                ByteBuffer.allocate(16)
                        .putLong(0, requestId.getMostSignificantBits())
                        .putLong(8, requestId.getLeastSignificantBits()));
        return payload;
    }
}

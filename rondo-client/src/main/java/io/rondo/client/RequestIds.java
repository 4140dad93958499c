package io.rondo.client;

import com.datastax.oss.driver.api.core.cql.Statement;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Generates request IDs, which are version 7 UUIDs, and attaches them to statements. Thread-safe. */
public final class RequestIds {
    private static final String PAYLOAD_KEY = "request-id";

    private final LongSupplier clockMillis;
    // The 74 free bits of the UUID: a random start makes generators differ, and the counter makes IDs differ.
    private final long versionAndRandomBits;
    private final AtomicLong counter;

    /** Creates a generator whose IDs carry the Unix time that {@code clockMillis} returns. */
    public RequestIds(LongSupplier clockMillis) {
        SecureRandom random = new SecureRandom();
        this.clockMillis = clockMillis;
        this.versionAndRandomBits = 0x7000 | random.nextInt(0x1000);
        this.counter = new AtomicLong(random.nextLong());
    }

    public UUID generateId() {
        long variantAndCounter = Long.MIN_VALUE | (counter.getAndIncrement() & (-1L >>> 2));
        return new UUID((clockMillis.getAsLong() << 16) | versionAndRandomBits, variantAndCounter);
    }

    /** Returns {@code statement} with {@code requestId} added to its custom payload. */
    public static Statement<?> attachId(Statement<?> statement, UUID requestId) {
        Map<String, ByteBuffer> payload = new HashMap<>(statement.getCustomPayload());
        payload.put(
                PAYLOAD_KEY,
                ByteBuffer.allocate(16)
                        .putLong(0, requestId.getMostSignificantBits())
                        .putLong(8, requestId.getLeastSignificantBits()));
        return statement.setCustomPayload(payload);
    }
}

package io.rondo.cql.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The node's prepared statements. A client prepares an evicted one again when it is told to. Thread-safe. */
final class PreparedStatements {
    static final int MAX_TEXT_LENGTH = 64 << 10;

    private static final int ID_LENGTH = 16;
    private static final int MAX_HEAP_BYTES = 64 << 20;
    private static final int HEAP_BYTES_PER_STATEMENT = 2048;
    private static final int HEAP_BYTES_PER_CHARACTER = 24;

    private record Id(long high, long low) {
        static Id of(byte[] bytes) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            return new Id(buffer.getLong(), buffer.getLong());
        }
    }

    private record Entry(PlannedStatement statement, int textLength) {}

    private final Cache<Id, Entry> entries = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_HEAP_BYTES)
            .<Id, Entry>weigher((_, entry) -> HEAP_BYTES_PER_STATEMENT + HEAP_BYTES_PER_CHARACTER * entry.textLength())
            .build();

    /** Stores {@code statement} and returns its ID, which every node computes alike. */
    byte[] add(String text, PlannedStatement statement) {
        byte[] id = computeId(Objects.requireNonNullElse(statement.getKeyspace(), "") + '\0' + text);
        entries.put(Id.of(id), new Entry(statement, text.length()));
        return id;
    }

    @Nullable
    PlannedStatement find(byte[] id) {
        Entry entry = id.length == ID_LENGTH ? entries.getIfPresent(Id.of(id)) : null;
        return entry == null ? null : entry.statement();
    }

    /** Stores a newer plan of a statement. */
    void replace(byte[] id, PlannedStatement statement) {
        entries.asMap().computeIfPresent(Id.of(id), (_, entry) -> new Entry(statement, entry.textLength()));
    }

    private static byte[] computeId(String key) {
        try {
            return Arrays.copyOf(MessageDigest.getInstance("SHA-256").digest(key.getBytes(UTF_8)), ID_LENGTH);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}

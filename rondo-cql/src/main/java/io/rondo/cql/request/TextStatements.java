package io.rondo.cql.request;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.syntax.ParsedStatement;
import io.rondo.cql.syntax.StatementParser;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The plans of unprepared statements with bind markers, whose text repeats from request to request. Thread-safe. */
final class TextStatements {
    private static final int MAX_TEXT_LENGTH = 2048;
    private static final int MAX_STATEMENT_COUNT = 256;

    private record Key(String text, @Nullable String sessionKeyspace) {}

    private final Cache<Key, PlannedStatement> entries = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_STATEMENT_COUNT)
            .build();

    /** Passes the plan of {@code message} under the current schema to {@code action}. */
    void plan(Request request, StatementMessage message, long schemaVersion, Consumer<PlannedStatement> action) {
        Key key = new Key(message.text, request.getKeyspace());
        boolean isCacheable = message.values.length > 0 && message.text.length() <= MAX_TEXT_LENGTH;
        PlannedStatement cached = isCacheable ? entries.getIfPresent(key) : null;
        if (cached != null && cached.getSchemaVersion() == schemaVersion) {
            action.accept(cached);
            return;
        }
        ParsedStatement parsed = StatementParser.parse(message.text);
        request.resolve(schema -> new PlannedStatement(parsed, key.sessionKeyspace(), schema), planned -> {
            if (isCacheable) {
                entries.put(key, planned);
            }
            action.accept(planned);
        });
    }
}

package io.rondo.cql.request;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.syntax.StatementParser;
import io.rondo.cql.syntax.StatementTemplate;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.Literals;
import org.jspecify.annotations.Nullable;

/** Plans unprepared statements, and keeps the plans of those whose text or {@link StatementTemplate} repeats. Thread-safe. */
final class TextStatements {
    private static final int MAX_TEXT_LENGTH = 2048;
    private static final int MAX_LITERAL_TEXT_LENGTH = 8192;
    private static final int MAX_HEAP_BYTES = 4 << 20;

    private record Key(String text, @Nullable String sessionKeyspace) {}

    private final Cache<Key, PlannedStatement> entries = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_HEAP_BYTES)
            .<Key, PlannedStatement>weigher(
                    (key, planned) -> planned.estimateCachedBytes(key.text().length()))
            .build();

    /** A plan, and the values of its variables. */
    record BoundText(PlannedStatement planned, byte[] @Nullable [] values) {}

    /** Returns null if {@code message} must be planned by itself, which is also how its errors are reported. */
    @Nullable
    BoundText tryBind(
            StatementMessage message,
            boolean hasRequestId,
            @Nullable String sessionKeyspace,
            StoredValue.Snapshot<Schema> schema) {
        try {
            if (message.values.length > 0) {
                PlannedStatement planned = findPlan(message.text, sessionKeyspace, schema);
                return planned == null
                        ? null
                        : new BoundText(planned, BoundValues.bind(planned.getVariables(), message));
            }
            // The stored fingerprint of a request is that of its literal statement.
            return hasRequestId ? null : bindLiterals(message.text, sessionKeyspace, schema);
        } catch (CqlException e) {
            return null;
        }
    }

    private @Nullable BoundText bindLiterals(
            String text, @Nullable String sessionKeyspace, StoredValue.Snapshot<Schema> schema) {
        StatementTemplate template = text.length() > MAX_LITERAL_TEXT_LENGTH ? null : StatementTemplate.extract(text);
        PlannedStatement planned = template == null ? null : findPlan(template.text(), sessionKeyspace, schema);
        if (template == null || planned == null) {
            return null;
        }
        byte[] @Nullable [] values = new byte[template.literals().size()][];
        for (int index = 0; index < values.length; index++) {
            ColumnSpec variable = planned.getVariables().get(index);
            values[index] = Literals.parseAs(template.literals().get(index), variable.name(), variable.type());
        }
        return new BoundText(planned, values);
    }

    private @Nullable PlannedStatement findPlan(
            String text, @Nullable String sessionKeyspace, StoredValue.Snapshot<Schema> schema) {
        if (text.length() > MAX_TEXT_LENGTH) {
            return null;
        }
        Key key = new Key(text, sessionKeyspace);
        PlannedStatement planned = entries.getIfPresent(key);
        if (planned == null || planned.getSchemaVersion() != schema.version()) {
            planned = new PlannedStatement(StatementParser.parse(text), sessionKeyspace, schema);
            entries.put(key, planned);
        }
        return planned;
    }
}

package io.rondo.plugin.internal;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.context.DriverContext;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.session.Session;
import com.datastax.oss.driver.internal.core.data.ValuesHelper;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The driver encodes a statement again for each copy. These must be equal, although the application reuses its objects and buffers. */
public final class StatementValues {
    /** They stay readable in the driver's request log. */
    private static final List<Class<?>> IMMUTABLE_CLASSES = Arrays.asList(
            String.class, Integer.class, Long.class, UUID.class, Boolean.class, Double.class, Instant.class);

    private StatementValues() {}

    /** Returns {@code statement} with values that the application cannot change. Throws, as the driver does, if one has no codec. */
    public static Statement<?> copyValues(Statement<?> statement, Session session) {
        if (statement instanceof BoundStatement) {
            return copyBuffers((BoundStatement) statement);
        }
        if (statement instanceof SimpleStatement) {
            return encodeObjects((SimpleStatement) statement, session);
        }
        BatchStatement batch = (BatchStatement) statement;
        List<BatchableStatement<?>> children = new ArrayList<>(batch.size());
        batch.forEach(child -> children.add((BatchableStatement<?>) copyValues(child, session)));
        return batch.clear().addAll(children);
    }

    private static BoundStatement copyBuffers(BoundStatement statement) {
        BoundStatementBuilder builder = new BoundStatementBuilder(statement);
        for (int index = 0; index < statement.size(); index++) {
            if (statement.isSet(index)) {
                builder = builder.setBytesUnsafe(index, copyBuffer(statement.getBytesUnsafe(index)));
            }
        }
        return builder.build();
    }

    private static SimpleStatement encodeObjects(SimpleStatement statement, Session session) {
        if (statement.getNamedValues().isEmpty()) {
            List<@Nullable Object> values = new ArrayList<>(statement.getPositionalValues());
            values.replaceAll(value -> encodeIfMutable(value, session));
            return statement.setPositionalValues(values);
        }
        Map<CqlIdentifier, @Nullable Object> values = new LinkedHashMap<>(statement.getNamedValues());
        values.replaceAll((name, value) -> encodeIfMutable(value, session));
        return statement.setNamedValuesWithIds(values);
    }

    private static @Nullable Object encodeIfMutable(@Nullable Object value, Session session) {
        if (value == null || IMMUTABLE_CLASSES.contains(value.getClass())) {
            return value;
        }
        DriverContext context = session.getContext();
        return copyBuffer(ValuesHelper.encodeToDefaultCqlMapping(
                value, context.getCodecRegistry(), context.getProtocolVersion()));
    }

    private static @Nullable ByteBuffer copyBuffer(@Nullable ByteBuffer buffer) {
        if (buffer == null) {
            return null;
        }
        byte[] bytes = new byte[buffer.remaining()];
        buffer.duplicate().get(bytes);
        return ByteBuffer.wrap(bytes);
    }
}

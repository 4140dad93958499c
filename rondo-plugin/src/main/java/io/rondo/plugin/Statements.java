package io.rondo.plugin;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import io.rondo.plugin.internal.RequestIds;
import java.util.regex.Pattern;

/** Selects the statements that get a request ID. */
final class Statements {
    private static final Pattern WRITE_START = Pattern.compile(
            "(?:[\\s\\uFEFF]++|(?:--|//)[^\\r\\n]*+|/\\*.*?\\*/)*+(?:INSERT|UPDATE|DELETE|BEGIN)",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private Statements() {}

    /**
     * Returns whether {@code statement} is a write without an application's request ID in its custom payload. The request
     * of an {@code ExecutionInfo} has the plug-in's ID, which is replaced.
     */
    static boolean needsRequestId(Statement<?> statement) {
        return isWrite(statement)
                && (!statement.getCustomPayload().containsKey(RequestIds.PAYLOAD_KEY)
                        || statement.getCustomPayload().containsKey(PendingWrite.MODE_KEY));
    }

    private static boolean isWrite(Statement<?> statement) {
        if (statement instanceof BoundStatement) {
            return isWrite(((BoundStatement) statement).getPreparedStatement().getQuery());
        }
        if (statement instanceof SimpleStatement) {
            return isWrite(((SimpleStatement) statement).getQuery());
        }
        return statement instanceof BatchStatement;
    }

    private static boolean isWrite(String query) {
        return WRITE_START.matcher(query).lookingAt();
    }
}

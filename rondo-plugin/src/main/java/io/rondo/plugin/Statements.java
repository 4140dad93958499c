package io.rondo.plugin;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import io.rondo.plugin.internal.RequestIds;
import java.util.regex.Pattern;

/** Selects the statements that get a request ID. */
final class Statements {
    private static final Pattern WRITE_START = compileStart("INSERT|UPDATE|DELETE|BEGIN");
    private static final Pattern METADATA_CHANGE_START = compileStart("TRUNCATE|CREATE|ALTER|DROP|GRANT|REVOKE");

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

    /** A change of the schema or the roles, or a {@code TRUNCATE}, takes no request ID. So the driver must send no copy of it. */
    static Statement<?> preventCopies(Statement<?> statement) {
        return METADATA_CHANGE_START.matcher(getQuery(statement)).lookingAt()
                ? statement.setIdempotent(false)
                : statement;
    }

    private static boolean isWrite(Statement<?> statement) {
        return statement instanceof BatchStatement
                || WRITE_START.matcher(getQuery(statement)).lookingAt();
    }

    private static String getQuery(Statement<?> statement) {
        if (statement instanceof BoundStatement) {
            return ((BoundStatement) statement).getPreparedStatement().getQuery();
        }
        return statement instanceof SimpleStatement ? ((SimpleStatement) statement).getQuery() : "";
    }

    private static Pattern compileStart(String keywords) {
        return Pattern.compile(
                "(?:[\\s\\uFEFF]++|(?:--|//)[^\\r\\n]*+|/\\*.*?\\*/)*+(?:" + keywords + ")",
                Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
    }
}

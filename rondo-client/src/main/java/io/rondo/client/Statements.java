package io.rondo.client;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;

/** Inspects the text of statements. */
final class Statements {
    private static final String WHITESPACE_AND_COMMENTS =
            "(?:[\\s\\uFEFF]++|--[^\\r\\n]*+|//[^\\r\\n]*+|/\\*.*?\\*/)*+";
    private static final Pattern PLAIN_WRITE_START = Pattern.compile(
            WHITESPACE_AND_COMMENTS + "(?:INSERT|UPDATE|DELETE|BEGIN" + WHITESPACE_AND_COMMENTS
                    + "(?:BATCH|UNLOGGED|COUNTER))",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
    private static final Pattern RETURNING_KEYWORD = Pattern.compile("RETURNING", Pattern.CASE_INSENSITIVE);

    /** The {@code SELECT} of a {@code LET} follows a parenthesis. */
    private static final Pattern TRANSACTION_RESULT_KEYWORD =
            Pattern.compile("ELSE|RETURNING|(?<!\\()SELECT", Pattern.CASE_INSENSITIVE);

    private Statements() {}

    /** Returns whether the status {@code APPLIED} may omit rows of the result, or that the {@code ELSE} branch has run. */
    static boolean needsStoredResult(Statement<?> statement) {
        if (statement instanceof BatchStatement batch) {
            return StreamSupport.stream(batch.spliterator(), false).anyMatch(Statements::needsStoredResult);
        }
        String query = getQuery(statement);
        return (PLAIN_WRITE_START.matcher(query).lookingAt() ? RETURNING_KEYWORD : TRANSACTION_RESULT_KEYWORD)
                .matcher(query)
                .find();
    }

    private static String getQuery(Statement<?> statement) {
        return statement instanceof BoundStatement bound
                ? bound.getPreparedStatement().getQuery()
                : statement instanceof SimpleStatement simple ? simple.getQuery() : "";
    }
}

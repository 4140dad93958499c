package io.rondo.client;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.util.regex.Pattern;

/** Inspects the text of statements. */
final class Statements {
    private static final String WHITESPACE_AND_COMMENTS = "(?:\\s++|--[^\\r\\n]*+|//[^\\r\\n]*+|/\\*.*?\\*/)*+";
    private static final Pattern TRANSACTION_START = Pattern.compile(
            WHITESPACE_AND_COMMENTS + "BEGIN" + WHITESPACE_AND_COMMENTS + "TRANSACTION",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private Statements() {}

    /** Returns whether {@code statement} is a {@code BEGIN TRANSACTION}, whose result has no {@code [applied]} column. */
    static boolean isTransaction(Statement<?> statement) {
        String query = statement instanceof BoundStatement bound
                ? bound.getPreparedStatement().getQuery()
                : statement instanceof SimpleStatement simple ? simple.getQuery() : "";
        return TRANSACTION_START.matcher(query).lookingAt();
    }
}

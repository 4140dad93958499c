package io.rondo.client;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.util.regex.Pattern;

/** Inspects the text of statements. */
final class Statements {
    private static final String WHITESPACE_AND_COMMENTS =
            "(?:[\\s\\uFEFF]++|--[^\\r\\n]*+|//[^\\r\\n]*+|/\\*.*?\\*/)*+";
    private static final Pattern PLAIN_WRITE_START = Pattern.compile(
            WHITESPACE_AND_COMMENTS + "(?:INSERT|UPDATE|DELETE|BEGIN" + WHITESPACE_AND_COMMENTS
                    + "(?:BATCH|UNLOGGED|COUNTER))",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
    private static final Pattern ELSE_KEYWORD = Pattern.compile("ELSE", Pattern.CASE_INSENSITIVE);

    private Statements() {}

    static boolean mayHaveElseBranch(Statement<?> statement) {
        return !PLAIN_WRITE_START.matcher(getQuery(statement)).lookingAt()
                && ELSE_KEYWORD.matcher(getQuery(statement)).find();
    }

    private static String getQuery(Statement<?> statement) {
        return statement instanceof BoundStatement bound
                ? bound.getPreparedStatement().getQuery()
                : statement instanceof SimpleStatement simple ? simple.getQuery() : "";
    }
}

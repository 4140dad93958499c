package io.rondo.cli.shell;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.syntax.Identifiers;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.Collectors;

/**
 * Reads a table in token order, in intervals that each take about a second to start. A node skips the rows of all other tables
 * to fill a page, so a single query of a small table in a large cluster would time out.
 */
final class TableScan implements Iterator<ResultSet> {
    private static final long TARGET_NANOS = Duration.ofSeconds(1).toNanos();
    /** About a millionth of the ring, so 60 MB in a cluster of 60 TB. */
    private static final long MIN_TOKEN_COUNT = 1L << 44;

    private static final long MAX_TOKEN_COUNT = 1L << 61;

    private final CqlSession session;
    private final String query;
    private final String tokenFunction;
    private final boolean hasLongTokens;
    private long lastToken = Long.MIN_VALUE;
    private long tokenCount = MIN_TOKEN_COUNT;

    /** @param columnNames empty for all columns */
    TableScan(CqlSession session, CopyTarget target, List<String> columnNames) {
        this.session = session;
        String selectors = columnNames.isEmpty()
                ? "*"
                : columnNames.stream().map(Identifiers::quoteName).collect(Collectors.joining(", "));
        query = "SELECT " + selectors + " FROM " + target.formatTableName();
        tokenFunction = "token(" + CopyTarget.formatNames(target.table().getPartitionKey()) + ")";
        // An export from Cassandra can meet another partitioner.
        hasLongTokens = session.getMetadata()
                .getTokenMap()
                .filter(tokenMap -> tokenMap.getPartitionerName().equals(Murmur3Partitioner.NAME))
                .isPresent();
    }

    @Override
    public boolean hasNext() {
        return lastToken < Long.MAX_VALUE;
    }

    @Override
    public ResultSet next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        long previousToken = lastToken;
        lastToken = hasLongTokens ? Math.min(previousToken, Long.MAX_VALUE - tokenCount) + tokenCount : Long.MAX_VALUE;
        String restriction = hasLongTokens
                ? " WHERE " + tokenFunction + " > " + previousToken + " AND " + tokenFunction + " <= " + lastToken
                : "";
        long startNanos = System.nanoTime();
        ResultSet rows =
                session.execute(SimpleStatement.newInstance(query + restriction).setIdempotent(true));
        boolean isFast = System.nanoTime() - startNanos < TARGET_NANOS;
        tokenCount = Math.clamp(isFast ? 2 * tokenCount : tokenCount / 2, MIN_TOKEN_COUNT, MAX_TOKEN_COUNT);
        return rows;
    }
}

package io.rondo.workload.load;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one request.
 *
 * @param applied false only for a conditional write whose condition was false
 * @param rows one page of rows; empty for a conditional write that rondo-client resolved by a status query
 * @param pagingState null on the last page
 */
public record Response(
        boolean applied, List<Row> rows, @Nullable ByteBuffer pagingState) {
    static Response from(OperationType type, AsyncResultSet result) {
        boolean applied = type.access() != OperationType.Access.CONDITIONAL_WRITE || result.wasApplied();
        List<Row> rows = new ArrayList<>(result.remaining());
        result.currentPage().forEach(rows::add);
        return new Response(applied, rows, result.getExecutionInfo().getPagingState());
    }

    public boolean hasRows() {
        return !rows.isEmpty();
    }

    /** Returns a {@code bigint} column of the first row, or null if the row, the column or the value is absent. */
    public @Nullable Long findLong(int column) {
        return hasRows() && column < rows.getFirst().size() && !rows.getFirst().isNull(column)
                ? rows.getFirst().getLong(column)
                : null;
    }

    /** Returns the current value that a rejected CAS on one {@code bigint} column reports after {@code [applied]}. */
    public @Nullable Long findConditionValue() {
        return findLong(1);
    }
}

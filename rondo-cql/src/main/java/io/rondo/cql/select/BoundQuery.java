package io.rondo.cql.select;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.plan.Execution;
import io.rondo.cql.row.RowView;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.cql.type.Values;
import io.rondo.protocol.row.Span;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The request for one page of a {@link Query}, with its values evaluated.
 *
 * @param pageSize {@code Integer.MAX_VALUE} if the result is not paged
 * @param state null for the first page
 */
record BoundQuery(
        Query query,
        Bindings bindings,
        Predicate<RowView> filter,
        int limit,
        int perPartitionLimit,
        int pageSize,
        @Nullable PagingState state) {
    static BoundQuery bind(Query query, Bindings bindings, int pageSize, @Nullable PagingState state) {
        return new BoundQuery(
                query,
                bindings,
                query.where().bindFilter(bindings),
                bindLimit(query.limit(), bindings),
                bindLimit(query.perPartitionLimit(), bindings),
                query.mergesPartitions() ? Integer.MAX_VALUE : pageSize,
                state);
    }

    BoundQuery withState(PagingState nextState) {
        return new BoundQuery(query, bindings, filter, limit, perPartitionLimit, pageSize, nextState);
    }

    boolean isPaged() {
        return pageSize != Integer.MAX_VALUE;
    }

    /** The number of rows on the previous pages. */
    int getPreviousRowCount() {
        return state == null ? 0 : state.returnedCount();
    }

    /** How many more live rows of one partition a page with {@code rowCount} rows can use; {@link Span#UNLIMITED} if unknown. */
    int getRowDemand(int rowCount) {
        if (query.groupKey() != null || query.where().findFilteredColumn() != null) {
            return Span.UNLIMITED;
        }
        int remaining = query.mergesPartitions() ? limit : Math.min(limit - getPreviousRowCount(), pageSize) - rowCount;
        return Math.max(1, query.where().namesPartitions() ? Math.min(remaining, perPartitionLimit) : remaining);
    }

    static int bindLimit(@Nullable Term limit, Bindings bindings) {
        byte[] value = limit == null ? Execution.UNSET : limit.evaluateOrUnset(bindings);
        if (Term.isUnset(value)) {
            return Integer.MAX_VALUE;
        }
        int rowCount = (int) Values.toLong(Term.checkPresent(value, "LIMIT"));
        if (rowCount <= 0) {
            throw invalid("LIMIT must be strictly positive");
        }
        return rowCount;
    }
}

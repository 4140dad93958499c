package io.rondo.cql.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a statement. */
public sealed interface Result {
    Result EMPTY = new Empty();

    record Empty() implements Result {}

    /**
     * One page of rows.
     *
     * @param columns where possible, the same instance as {@link Plan#getResultColumns}, whose metadata is cached
     * @param rows the serialized values of each row
     * @param pagingState null on the last page
     */
    record Rows(List<ColumnSpec> columns, List<byte[] @Nullable []> rows, byte @Nullable [] pagingState)
            implements Result {}
}

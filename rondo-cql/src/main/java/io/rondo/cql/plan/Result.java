package io.rondo.cql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
            implements Result {
        /** A single page without null values. */
        public static Rows of(List<ColumnSpec> columns, Stream<Stream<byte[]>> rows) {
            List<byte[] @Nullable []> arrays = new ArrayList<>();
            rows.forEachOrdered(row -> arrays.add(row.toArray(byte[][]::new)));
            return new Rows(columns, arrays, null);
        }
    }
}

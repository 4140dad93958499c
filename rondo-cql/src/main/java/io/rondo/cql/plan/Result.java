package io.rondo.cql.plan;

import io.rondo.cql.type.ColumnSpec;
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
     * @param columns the same instance for all results of a plan with these columns, so that they are encoded once
     * @param rows valid only during the call that receives this result
     * @param pagingState null on the last page
     */
    record Rows(List<ColumnSpec> columns, ResultRows rows, byte @Nullable [] pagingState) implements Result {
        /** A result that stays valid. */
        public Rows copy() {
            return new Rows(columns, rows.copy(), pagingState);
        }

        public static Rows ofRow(List<ColumnSpec> columns, byte[] @Nullable ... values) {
            ResultRows rows = new ResultRows();
            rows.addRow(values);
            return new Rows(columns, rows, null);
        }

        /** A single page without null values. */
        public static Rows of(List<ColumnSpec> columns, Stream<Stream<byte[]>> values) {
            ResultRows rows = new ResultRows();
            values.forEachOrdered(row -> rows.addRow(row.toArray(byte[][]::new)));
            return new Rows(columns, rows, null);
        }
    }
}

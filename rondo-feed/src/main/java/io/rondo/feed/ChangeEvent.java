package io.rondo.feed;

import io.rondo.cql.schema.Table;
import org.jspecify.annotations.Nullable;

/** One change of a table. */
public sealed interface ChangeEvent {
    /** The definition after the event, or before a drop. A truncation changes its ID. */
    Table table();

    /**
     * An upsert or a deletion of one row. The static columns of a partition are a row of their own, without clustering columns.
     *
     * @param before null if the row did not exist
     * @param after null if the row was deleted
     * @param isObsolete whether a truncation or a drop that was delivered earlier has erased this concurrent write too
     */
    record RowChange(
            Table table,
            ColumnValues key,
            @Nullable ColumnValues before,
            @Nullable ColumnValues after,
            boolean isObsolete)
            implements ChangeEvent {}

    /**
     * A deletion of the rows of the partition {@code key} from {@code start} to {@code end}, in clustering order.
     *
     * @param isWholePartition whether it includes the static columns
     */
    record RangeDeletion(
            Table table,
            ColumnValues key,
            ClusteringBound start,
            ClusteringBound end,
            boolean isWholePartition,
            boolean isObsolete)
            implements ChangeEvent {}

    /** A statement on the whole table. */
    record SchemaChange(Table table, Kind kind) implements ChangeEvent {
        /** The verb of the statement. */
        public enum Kind {
            CREATE,
            ALTER,
            TRUNCATE,
            DROP
        }
    }
}

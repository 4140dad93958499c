package io.rondo.cql.schema;

import io.rondo.cql.type.DataType;

/**
 * A column of a table.
 *
 * @param id unique in the table and never reused, so that a column that is dropped and added again starts empty
 * @param position the index in the partition key or the clustering key; -1 for other columns
 * @param isDescending the order of a clustering column
 */
public record Column(String name, int id, DataType type, Kind kind, int position, boolean isDescending) {
    public enum Kind {
        PARTITION_KEY,
        CLUSTERING,
        STATIC,
        REGULAR
    }

    public boolean isPrimaryKey() {
        return kind == Kind.PARTITION_KEY || kind == Kind.CLUSTERING;
    }
}

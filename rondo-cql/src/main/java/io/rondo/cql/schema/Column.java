package io.rondo.cql.schema;

import io.rondo.cql.type.DataType;

/**
 * A column of a table.
 *
 * @param id unique in the table and never reused, so that a column that is dropped and added again starts empty
 * @param position the index in the partition key or the clustering key; -1 for other columns
 * @param isDescending the order of a clustering column
 * @param hasCanonicalNan whether the keys of this clustering column store every NaN as the one that sorts last. It never changes,
 *     because stored keys would become unreachable.
 */
public record Column(
        String name, int id, DataType type, Kind kind, int position, boolean isDescending, boolean hasCanonicalNan) {
    public Column(String name, int id, DataType type, Kind kind, int position, boolean isDescending) {
        this(name, id, type, kind, position, isDescending, false);
    }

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

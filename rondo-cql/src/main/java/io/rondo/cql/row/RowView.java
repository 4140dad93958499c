package io.rondo.cql.row;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.bytes.ByteReader;
import io.rondo.cql.schema.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row as CQL sees it: its key, its cells and the static cells of its partition. */
public final class RowView {
    private final TableLayout layout;
    private final @Nullable Partition partition;
    private final StoredRow staticRow;
    private final byte @Nullable [] key;
    private final StoredRow row;
    private @Nullable List<byte[]> clusteringValues;

    /** With a null {@code key}, the view has only the partition key and the static columns. */
    public RowView(
            TableLayout layout,
            @Nullable Partition partition,
            StoredRow staticRow,
            byte @Nullable [] key,
            StoredRow row) {
        this.layout = layout;
        this.partition = partition;
        this.staticRow = staticRow;
        this.key = key;
        this.row = row;
    }

    /** A view in which every column is null. It has no key. */
    public static RowView createAbsent(TableLayout layout) {
        return new RowView(layout, null, StoredRow.createEmpty(), null, StoredRow.createEmpty());
    }

    /** The key of the row, or that of the static row if the view has no other. */
    public byte[] getKey() {
        return key == null ? requireNonNull(partition).getKey(Slice.STATIC_ROW.start()) : key;
    }

    public byte @Nullable [] getValue(Column column) {
        return switch (column.kind()) {
            case PARTITION_KEY ->
                partition == null
                        ? null
                        : partition.getKeyValue(
                                column.position(), layout.partitionKey().size());
            case CLUSTERING -> key == null ? null : getClusteringValues(key).get(column.position());
            case STATIC -> staticRow.getValue(column.id(), column.type());
            case REGULAR -> row.getValue(column.id(), column.type());
        };
    }

    public List<Cell> getCells(Column column) {
        return (column.kind() == Column.Kind.STATIC ? staticRow : row).getCells(column.id());
    }

    private List<byte[]> getClusteringValues(byte[] rowKey) {
        if (clusteringValues == null) {
            Cell exact = layout.needsExactClustering() ? row.findCell(Cell.EXACT_CLUSTERING) : null;
            clusteringValues = exact == null
                    ? Slice.readClustering(
                            layout.clusteringKey(),
                            rowKey,
                            requireNonNull(partition).prefix().length)
                    : new ByteReader(exact.value()).readList(ByteReader::readBytes);
        }
        return clusteringValues;
    }
}

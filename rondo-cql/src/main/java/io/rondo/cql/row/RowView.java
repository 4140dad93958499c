package io.rondo.cql.row;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.schema.Column;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.ring.ClockGaps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row as CQL sees it: its key, its cells and the static cells of its partition. One instance visits row after row. */
public final class RowView {
    private final StoredRow staticRow = new StoredRow();
    private final StoredRow row = new StoredRow();
    private final ByteReader keyReader = new ByteReader(new byte[0]);
    private final ByteView keyValue = new ByteView();

    /** Empty until a clustering value of the current row is needed. */
    private final List<byte[]> clusteringValues = new ArrayList<>();

    private @Nullable TableLayout layout;

    /** The key of the row that was loaded last, or null if every column is null. */
    private byte @Nullable [] key;

    private int prefixLength;
    private boolean hasClustering;

    /** Makes this a view of {@code newLayout} in which every column is null. */
    public RowView reset(TableLayout newLayout) {
        layout = newLayout;
        if (key != null) {
            key = null;
            staticRow.clear();
            removeClusteredRow();
        }
        return this;
    }

    /** Whether the view has a key, and {@code otherKey} is in the same partition. */
    public boolean isInPartitionOf(byte[] otherKey) {
        return key != null
                && otherKey.length > prefixLength
                && Arrays.equals(key, 0, prefixLength, otherKey, 0, prefixLength);
    }

    /**
     * Shows the cells of a stored row that are live at {@code nowMicros}. A static row stays in the view until {@link #reset},
     * which must precede a row of another partition.
     */
    public void load(byte[] rowKey, byte @Nullable [] value, long nowMicros, ClockGaps gaps) {
        if (key == null) {
            prefixLength = Partition.getPrefixLength(rowKey);
        }
        key = rowKey;
        clusteringValues.clear();
        hasClustering = !Slice.isStaticRow(rowKey, prefixLength);
        (hasClustering ? row : staticRow)
                .load(value, nowMicros, gaps, getLayout().droppedColumnIds());
    }

    /** Leaves only the partition key and the static columns. */
    public void removeClusteredRow() {
        hasClustering = false;
        row.clear();
    }

    /** Whether the view has a row other than the static one, live or not. */
    public boolean hasClusteredRow() {
        return hasClustering;
    }

    /** Valid until the next {@link #load}. */
    public StoredRow getClusteredRow() {
        return row;
    }

    public boolean isClusteredRowLive() {
        return hasClustering && row.isLive();
    }

    public boolean isStaticRowLive() {
        return staticRow.isLive();
    }

    /** A view that keeps the current row. */
    public RowView copy() {
        RowView copy = new RowView().reset(getLayout());
        copy.key = key;
        copy.prefixLength = prefixLength;
        copy.hasClustering = hasClustering;
        copy.staticRow.copyFrom(staticRow);
        copy.row.copyFrom(row);
        return copy;
    }

    /** The key of the row, or that of the static row if the view has no other. */
    public byte[] getKey() {
        byte[] lastKey = requireNonNull(key);
        return hasClustering ? lastKey : Partition.ofKey(lastKey).getKey(Slice.STATIC_ROW.start());
    }

    public byte @Nullable [] getValue(Column column) {
        return column.isPrimaryKey() ? getKeyValue(column) : ByteView.toNullableArray(findValue(column));
    }

    /** As {@link #getValue}, without copying a cell. The result is valid until the next call. */
    public @Nullable ByteView findValue(Column column) {
        if (!column.isPrimaryKey()) {
            return getRow(column).findValue(column.id(), column.type());
        }
        byte[] value = getKeyValue(column);
        return value == null ? null : keyValue.set(value);
    }

    public int countCells() {
        return staticRow.getCellCount() + row.getCellCount();
    }

    /** Whether the clustered row has a cell that outlives the one of the regular {@code column}, which is not null. */
    public boolean expiresBeforeRow(Column column) {
        return row.isOutlived(requireNonNull(row.findCell(column.id())));
    }

    public List<Cell> getCells(Column column) {
        return getRow(column).getCells(column.id());
    }

    private StoredRow getRow(Column column) {
        return column.kind() == Column.Kind.STATIC ? staticRow : row;
    }

    private TableLayout getLayout() {
        return requireNonNull(layout);
    }

    private byte @Nullable [] getKeyValue(Column column) {
        if (key == null) {
            return null;
        }
        if (column.kind() == Column.Kind.PARTITION_KEY) {
            return Partition.getKeyValue(
                    key, column.position(), getLayout().partitionKey().size());
        }
        if (hasClustering && clusteringValues.isEmpty()) {
            readClusteringValues(key);
        }
        return hasClustering ? clusteringValues.get(column.position()) : null;
    }

    private void readClusteringValues(byte[] rowKey) {
        Cell exact = getLayout().needsExactClustering() ? row.findCell(Cell.EXACT_CLUSTERING) : null;
        if (exact == null) {
            Slice.readClustering(getLayout().clusteringKey(), keyReader.reset(rowKey, prefixLength), clusteringValues);
        } else {
            clusteringValues.addAll(new ByteReader(exact.getValue().toArray()).readList(ByteReader::readBytes));
        }
    }
}

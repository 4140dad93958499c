package io.rondo.cql.command;

import io.rondo.cql.row.Cell;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.schema.Column;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.TypeCodec;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of a primary key column in the row at {@code rowIndex}.
 *
 * @param keyColumns the partition key or the clustering key, whichever has the column at {@code position}
 * @param needsLiveRow whether the value is null if the row does not exist
 */
public record KeyReference(int rowIndex, List<Column> keyColumns, int position, boolean needsLiveRow)
        implements Operand {
    @Override
    public @Nullable ByteView getValue(InitialRows rows) {
        StoredRow row = rows.getRow(rowIndex);
        byte[] key = rows.getTarget(rowIndex).key();
        rows.getSteps().addKey(key.length);
        if (needsLiveRow && !row.isLive()) {
            return null;
        }
        if (keyColumns.getFirst().kind() == Column.Kind.PARTITION_KEY) {
            return ByteView.of(Partition.getKeyValue(key, position, keyColumns.size()));
        }
        Cell exact = row.findCell(Cell.EXACT_CLUSTERING);
        List<byte[]> values = new ArrayList<>();
        if (exact == null) {
            Slice.readClustering(keyColumns, new ByteReader(key, Partition.getPrefixLength(key)), values);
        } else {
            values.addAll(new ByteReader(exact.getValue().toArray()).readList(ByteReader::readBytes));
        }
        return ByteView.of(values.get(position));
    }

    @Override
    public void write(ByteWriter writer) {
        Tag.KEY_REFERENCE
                .writeTo(writer)
                .writeVarint(rowIndex)
                .writeList(keyColumns, KeyReference::writeColumn)
                .writeVarint(position)
                .writeBoolean(needsLiveRow);
    }

    static KeyReference read(ByteReader reader) {
        return new KeyReference(
                reader.readVarint(),
                reader.readList(KeyReference::readColumn),
                reader.readVarint(),
                reader.readBoolean());
    }

    /** Writes what the encoding of keys needs of {@code column}. */
    static void writeColumn(ByteWriter writer, Column column) {
        TypeCodec.write(column.type(), writer);
        writer.writeBoolean(column.kind() == Column.Kind.CLUSTERING)
                .writeBoolean(column.isDescending())
                .writeBoolean(column.hasCanonicalNan());
    }

    static Column readColumn(ByteReader reader) {
        DataType type = TypeCodec.read(reader);
        Column.Kind kind = reader.readBoolean() ? Column.Kind.CLUSTERING : Column.Kind.PARTITION_KEY;
        return new Column("", 0, type, kind, 0, reader.readBoolean(), reader.readBoolean());
    }
}

package io.rondo.cql.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Json;
import io.rondo.cql.type.Values;
import io.rondo.cql.where.Restriction;
import io.rondo.cql.where.WhereClause;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns of a table as the members of {@code INSERT JSON}. All such statements on the table share one instance. */
record JsonColumns(
        List<String> names,
        List<DataType> types,
        WhereClause key,
        List<ColumnUpdate> staticUpdates,
        List<ColumnUpdate> rowUpdates) {
    private static final Cache<Table, JsonColumns> INSTANCES = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .weakValues()
            .build();

    static JsonColumns of(TableLayout layout) {
        return INSTANCES.get(layout.table(), _ -> create(layout));
    }

    /** The {@linkplain Bindings#setComputedValues computed values} from which {@link #key} and the updates read. */
    List<byte @Nullable []> parseValues(byte[] json, byte @Nullable [] omitted) {
        return Json.parseObject(names, types, Values.toText(json), omitted);
    }

    private static JsonColumns create(TableLayout layout) {
        List<Column> columns = layout.table().columns();
        List<Restriction> key = new ArrayList<>();
        List<ColumnUpdate> staticUpdates = new ArrayList<>();
        List<ColumnUpdate> rowUpdates = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            Term value = Term.ofComputedValue(column.type(), index);
            if (column.isPrimaryKey()) {
                key.add(Restriction.ofEquality(column, value));
            } else {
                (column.kind() == Column.Kind.STATIC ? staticUpdates : rowUpdates)
                        .add(ColumnUpdate.ofValue(ColumnPath.of(column), value));
            }
        }
        return new JsonColumns(
                columns.stream().map(Column::name).toList(),
                columns.stream().map(Column::type).toList(),
                WhereClause.of(layout, key),
                staticUpdates,
                rowUpdates);
    }
}

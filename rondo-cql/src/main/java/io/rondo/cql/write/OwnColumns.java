package io.rondo.cql.write;

import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.term.StoredColumn;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves a bare name to a column of the row that a statement writes, and records the columns that it has resolved. */
record OwnColumns(TableLayout layout, Lets lets, Set<Column> columns) implements StoredColumn.Resolver {
    OwnColumns(TableLayout layout, Lets lets) {
        this(layout, lets, new LinkedHashSet<>());
    }

    @Override
    public @Nullable StoredColumn findColumn(Expression expression) {
        if (!(expression instanceof Expression.Identifier(String name))) {
            return lets.findColumn(expression);
        }
        Column column = layout.table().findColumn(name);
        if (column == null) {
            return null;
        }
        columns.add(column);
        return new StoredColumn(layout, column, StoredColumn.OWN_ROW);
    }
}

package io.rondo.cql.write;

import io.rondo.cql.plan.Result;
import io.rondo.cql.plan.ResultRows;
import io.rondo.cql.row.TableLayout;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteView;
import java.util.List;
import java.util.stream.Stream;

/** The column {@code [applied]} of a transaction with an IF. Drivers report a result without it as applied. */
final class AppliedColumn {
    private final List<ColumnSpec> columns;

    AppliedColumn(TableLayout layout, List<ColumnSpec> selectedColumns) {
        columns = Stream.concat(Stream.of(layout.describe("[applied]", NativeType.BOOLEAN)), selectedColumns.stream())
                .toList();
    }

    List<ColumnSpec> getColumns() {
        return columns;
    }

    /** Starts each row of {@code selected} with {@code isApplied}. If it has no row, the result has one whose other columns are null. */
    Result prependTo(Result selected, boolean isApplied) {
        int selectedCount = columns.size() - 1;
        ByteView flag = ByteView.of(Values.ofBoolean(isApplied));
        ResultRows rows = new ResultRows();
        if (selected instanceof Result.Rows page) {
            page.rows().decode(selectedCount).forEach(values -> {
                rows.addValue(flag);
                rows.addRow(values);
            });
        }
        if (rows.getRowCount() == 0) {
            rows.addValue(flag);
            rows.addRow(new byte[selectedCount][]);
        }
        return new Result.Rows(columns, rows, null);
    }
}

package io.rondo.cql.plan;

import io.rondo.cql.CqlException;
import io.rondo.cql.schema.FormerColumn;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.protocol.bytes.ByteView;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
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

        /**
         * These rows with {@code newColumns}. An added column is null. Throws if one may have replaced another that it cannot show.
         *
         * @param keyNames the primary key columns of the table that these rows were read from. No other column can have been renamed.
         * @param newKeyNames those of the table that has {@code newColumns}
         */
        public Rows projectColumns(List<ColumnSpec> newColumns, Set<String> keyNames, Set<String> newKeyNames) {
            List<String> labels = columns.stream().map(Rows::formatLabel).toList();
            List<String> newLabels = newColumns.stream().map(Rows::formatLabel).toList();
            if (labels.equals(newLabels)) {
                return this;
            }
            List<String> names = columns.stream().map(ColumnSpec::name).toList();
            List<String> newNames = newColumns.stream().map(ColumnSpec::name).toList();
            // A rename and a recreated table would need different matches, and cannot be told apart.
            boolean hasMovedKey = names.stream()
                    .filter(name -> newNames.contains(name) && (keyNames.contains(name) || newKeyNames.contains(name)))
                    .anyMatch(name -> keyNames.contains(name) != newKeyNames.contains(name)
                            || names.indexOf(name) != newNames.indexOf(name));
            int[] indexes = newLabels.stream().mapToInt(labels::indexOf).toArray();
            for (int newIndex = 0; newIndex < indexes.length; newIndex++) {
                boolean isRenamedKey = newIndex < names.size()
                        && keyNames.contains(names.get(newIndex))
                        && newKeyNames.contains(newNames.get(newIndex))
                        && !newNames.contains(names.get(newIndex))
                        && !names.contains(newNames.get(newIndex));
                int index = isRenamedKey ? newIndex : names.indexOf(newNames.get(newIndex));
                if (indexes[newIndex] < 0
                        && index >= 0
                        && FormerColumn.isCompatible(
                                columns.get(index).type(),
                                newColumns.get(newIndex).type())) {
                    indexes[newIndex] = index;
                }
            }
            Set<String> shownNames = Arrays.stream(indexes)
                    .filter(index -> index >= 0)
                    .mapToObj(names::get)
                    .collect(Collectors.toSet());
            boolean mayBeRenamedOrRetyped = names.stream()
                    .filter(name -> !shownNames.contains(name))
                    .anyMatch(name -> keyNames.contains(name) || newNames.contains(name));
            if (hasMovedKey || (mayBeRenamedOrRetyped && Arrays.stream(indexes).anyMatch(index -> index < 0))) {
                throw CqlException.invalid("The stored rows have other columns than the prepared statement");
            }
            ResultRows projected = new ResultRows();
            for (byte[] @Nullable [] row : rows.decode(columns.size())) {
                for (int index : indexes) {
                    projected.addValue(index < 0 ? null : ByteView.ofNullable(row[index]));
                }
                projected.finishRow();
            }
            return new Rows(newColumns, projected, pagingState);
        }

        private static String formatLabel(ColumnSpec column) {
            return column.type() + " " + column.name();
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

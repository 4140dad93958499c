package io.rondo.protocol.row;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Removes garbage from stored rows. Filtering a row twice has the result of filtering it once. */
@FunctionalInterface
public interface RowFilter {
    RowFilter NONE = (_, value) -> value;

    /** The length of the start of a value that {@link #needsWholeValue} gets. */
    int VALUE_PREFIX_LENGTH = 1024;

    /** Returns the array {@code value} itself if it has no garbage, null if the whole row is garbage, and otherwise a shorter value. */
    byte @Nullable [] filterValue(byte[] key, byte[] value);

    /** If false, {@link #filterValue} keeps or removes the whole row, and needs only {@code valuePrefix} to decide. */
    default boolean needsWholeValue(byte[] key, byte[] valuePrefix) {
        return true;
    }

    /** Returns {@code rows} without their garbage, or null if they have none. */
    default @Nullable List<Row> tryFilterRows(List<Row> rows) {
        List<Row> keptRows = null;
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.get(index);
            byte[] value = filterValue(row.key(), row.value());
            if (keptRows == null && (value == null || value.length != row.value().length)) {
                keptRows = new ArrayList<>(rows.subList(0, index));
            }
            if (keptRows != null && value != null) {
                keptRows.add(new Row(row.key(), value));
            }
        }
        return keptRows;
    }

    default List<Row> filterRows(List<Row> rows) {
        return Objects.requireNonNullElse(tryFilterRows(rows), rows);
    }
}

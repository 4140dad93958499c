package io.rondo.cql.schema;

import java.util.ArrayList;
import java.util.List;

/**
 * What finds the token that a request had before a table got another partition key. Earlier releases would discard it, so it is
 * {@link #EMPTY} until every node runs release 0.6.0.
 *
 * @param changeMillis no earlier than when a table last got another partition key, or 0 if that is not recorded
 * @param formerTables the definitions from which a change has removed or altered a column, oldest first
 */
public record KeyHistory(long changeMillis, List<Table> formerTables) {
    public static final KeyHistory EMPTY = new KeyHistory(0, List.of());

    /** About 10,000 columns. The oldest definitions are evicted, so that temporary tables cannot fill the schema. */
    private static final int MAX_FORMER_TABLE_BYTES = 192 << 10;

    KeyHistory withChangeAt(long nowMillis) {
        return new KeyHistory(Math.max(changeMillis, nowMillis), formerTables);
    }

    KeyHistory withFormerTables(List<Table> addedTables) {
        List<Table> tables = new ArrayList<>(formerTables);
        addedTables.stream()
                .map(Table::withoutCommentAndConstraints)
                .filter(table -> SchemaCodec.countBytes(table) <= MAX_FORMER_TABLE_BYTES)
                .forEach(tables::add);
        int startIndex = tables.size();
        for (long byteCount = 0; startIndex > 0; startIndex--) {
            byteCount += SchemaCodec.countBytes(tables.get(startIndex - 1));
            if (byteCount > MAX_FORMER_TABLE_BYTES) {
                break;
            }
        }
        return new KeyHistory(changeMillis, List.copyOf(tables.subList(startIndex, tables.size())));
    }
}

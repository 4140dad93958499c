package io.rondo.protocol.txn;

import io.rondo.protocol.row.Row;
import java.util.List;

/**
 * The rows that a transaction reads from one token.
 *
 * @param label the token's frontier at the replica when it read them
 * @param isTooLarge whether the read was abandoned at its size limit, so that {@code rows} is meaningless
 */
public record TokenRows(long token, Timestamp label, List<Row> rows, boolean isTooLarge) {
    public TokenRows(long token, Timestamp label, List<Row> rows) {
        this(token, label, rows, false);
    }
}

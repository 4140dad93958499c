package io.rondo.protocol.txn;

import io.rondo.protocol.row.Row;
import java.util.List;

/**
 * The rows that a transaction reads from one token.
 *
 * @param label the token's frontier at the replica when it read them
 */
public record TokenRows(long token, Timestamp label, List<Row> rows) {}

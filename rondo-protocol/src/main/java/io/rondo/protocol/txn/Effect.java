package io.rondo.protocol.txn;

import io.rondo.protocol.row.Write;
import java.util.List;

/**
 * What an executed transaction does to one token.
 *
 * @param predecessor the token's frontier in the rows that the execution read
 */
public record Effect(long token, Timestamp predecessor, List<Write> writes) {}

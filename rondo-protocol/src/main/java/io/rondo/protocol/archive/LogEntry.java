package io.rondo.protocol.archive;

import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Timestamp;
import java.util.List;

/** The writes of one transaction on one token. All entries of a transaction have the same timestamp, which no other has. */
public record LogEntry(Timestamp timestamp, List<Write> writes) {}

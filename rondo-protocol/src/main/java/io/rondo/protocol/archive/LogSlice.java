package io.rondo.protocol.archive;

import io.rondo.protocol.txn.LogInterval;
import java.util.List;

/** Every outcome of {@code interval} that writes something, ordered by timestamp and then by token. */
public record LogSlice(LogInterval interval, List<LogEntry> entries) {}

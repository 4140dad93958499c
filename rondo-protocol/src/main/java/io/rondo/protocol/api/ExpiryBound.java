package io.rondo.protocol.api;

import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.row.Row;
import java.util.List;

/**
 * What allows one replica to remove garbage from its files of a range. The replica has durably applied every transaction that was
 * proposed up to {@code clusterMicros}, and every one on the tokens of the read that had a majority's votes when the bound was requested.
 *
 * @param gaps those with which an expiry up to {@code clusterMicros} is judged
 * @param rows the result of the read that was requested with the bound
 */
public record ExpiryBound(long clusterMicros, ClockGaps gaps, List<Row> rows) {}

package io.rondo.storage.rows;

import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Row;
import java.util.List;

/**
 * A buffer that takes no more writes, on its way to the database.
 *
 * @param watermark its last change
 * @param repairs the intervals whose deletion removed damaged keys
 */
record FrozenBuffer(
        int loopIndex, WriteBuffer buffer, Watermark watermark, KeyIntervals repairs, List<Row> indexRows) {}

package io.rondo.storage.rows;

import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Row;
import java.util.List;

/**
 * A buffer that takes no more writes, on its way to the database.
 *
 * @param watermark its last change
 * @param repairs the intervals whose deletion removed damaged keys
 * @param repairGeneration the generation of the store in which {@code repairs} were journaled
 */
record FrozenBuffer(
        int loopIndex,
        WriteBuffer buffer,
        Watermark watermark,
        KeyIntervals repairs,
        long repairGeneration,
        List<Row> indexRows) {}

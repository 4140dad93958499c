package io.rondo.protocol.host;

import io.rondo.protocol.row.Row;
import java.util.List;
import java.util.function.Consumer;

/** Saves, for the operator, the readable rows that {@code recover-range} deletes because they may be outdated. */
@FunctionalInterface
public interface RowExporter {
    /** Never blocks. {@code callback} runs later on the engine's thread, and gets whether {@code rows} are durable. */
    void exportRows(int rangeIndex, List<Row> rows, Consumer<Boolean> callback);
}

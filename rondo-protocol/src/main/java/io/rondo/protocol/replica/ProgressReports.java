package io.rondo.protocol.replica;

import io.rondo.protocol.txn.Bound;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The durable completeness that each replica of one range has reported. Reports without exceptions are fields of one array, so a barrier
 * leaves no object for the garbage collector to copy, and reading all reports costs one cache miss.
 */
final class ProgressReports {
    private static final int NODE_ID = 0;
    private static final int COMPLETE_MICROS = 1;
    private static final int EXCEPTED_MICROS = 2;
    private static final int FIELD_COUNT = 3;

    private long[] fields = LongArrays.EMPTY_ARRAY;
    private @Nullable Int2ObjectMap<Bound> boundsWithExceptions;

    /** {@link Bound#ZERO} if {@code nodeId} has not reported. */
    Bound getComplete(int nodeId) {
        Bound bound = boundsWithExceptions == null ? null : boundsWithExceptions.get(nodeId);
        return bound != null ? bound : Bound.of(getField(nodeId, COMPLETE_MICROS));
    }

    void putReport(int nodeId, Bound complete, long exceptedMicros) {
        int offset = findOffset(nodeId);
        if (offset == fields.length) {
            fields = Arrays.copyOf(fields, offset + FIELD_COUNT);
            fields[offset + NODE_ID] = nodeId;
        }
        fields[offset + COMPLETE_MICROS] = complete.micros();
        fields[offset + EXCEPTED_MICROS] = exceptedMicros;
        if (complete.hasExceptions()) {
            boundsWithExceptions = boundsWithExceptions != null ? boundsWithExceptions : new Int2ObjectArrayMap<>();
            boundsWithExceptions.put(nodeId, complete);
        } else if (boundsWithExceptions != null) {
            boundsWithExceptions.remove(nodeId);
        }
    }

    /** The reports of the nodes that satisfy {@code nodeFilter}. */
    ProgressReports selectReports(IntPredicate nodeFilter) {
        ProgressReports selected = new ProgressReports();
        for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
            int nodeId = (int) fields[offset + NODE_ID];
            if (nodeFilter.test(nodeId)) {
                selected.putReport(nodeId, getComplete(nodeId), fields[offset + EXCEPTED_MICROS]);
            }
        }
        return selected;
    }

    /**
     * Whether {@code nodeId} counts toward {@code watermark}. Being complete up to it would be safe. But two watermarks
     * with different exceptions could then each leave out a replica that the other needs, and no replica might have
     * both. So a replica counts only for watermarks that are ordered with all for which it has counted.
     */
    boolean supportsWatermark(int nodeId, Bound watermark) {
        return watermark.hasExceptions()
                ? watermark.equals(getComplete(nodeId))
                : watermark.micros() >= getField(nodeId, EXCEPTED_MICROS)
                        && getComplete(nodeId).covers(watermark);
    }

    private long getField(int nodeId, int field) {
        int offset = findOffset(nodeId);
        return offset == fields.length ? 0 : fields[offset + field];
    }

    private int findOffset(int nodeId) {
        int offset = 0;
        while (offset < fields.length && fields[offset + NODE_ID] != nodeId) {
            offset += FIELD_COUNT;
        }
        return offset;
    }
}

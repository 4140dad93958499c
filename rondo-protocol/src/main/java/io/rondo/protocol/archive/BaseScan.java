package io.rondo.protocol.archive;

import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.LogInterval;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one range for a base copy, without a storage snapshot. Writes are blind, so the rows with the outcomes from the start of
 * {@link Chunk#interval} applied are exactly the range at any timestamp from the end of that interval on.
 */
public final class BaseScan {
    /**
     * Consecutive rows.
     *
     * @param interval the rows so far include every transaction below it, and none above it
     */
    public record Chunk(List<Row> rows, LogInterval interval, boolean isLast) {}

    private final Ring ring;
    private final ReplicaState state;
    private final RangeState range;
    private final int chunkBytes;
    private final int copyCount;
    private final int lossEpoch;
    private final long fromMicros;
    private byte[] lastStartKey;
    private byte[] nextKey;

    BaseScan(Ring ring, ReplicaState state, RangeState range, int chunkBytes) {
        this.ring = ring;
        this.state = state;
        this.range = range;
        this.chunkBytes = chunkBytes;
        this.copyCount = range.getCopyCount();
        this.lossEpoch = ring.getLossEpoch(range.getIndex());
        this.fromMicros = range.getComplete().getLowestMicros();
        this.nextKey = ring.getRanges().getStartKey(range.getIndex());
        this.lastStartKey = nextKey;
    }

    /** Makes the next {@link #readChunk} replace the last one. */
    public void rewindChunk() {
        nextKey = lastStartKey;
    }

    /** Call on the engine's loop. The result is null, and the scan has failed, if the replica has lagged, left or found damaged rows. */
    public void readChunk(Consumer<@Nullable Chunk> callback) {
        byte[] endKey = ring.getRanges().getEndKey(range.getIndex());
        state.getRows(range).readPage(Span.ofInterval(nextKey, endKey), chunkBytes, page -> {
            if (page == null || range.getCopyCount() != copyCount || ring.getLossEpoch(range.getIndex()) != lossEpoch) {
                callback.accept(null);
                return;
            }
            lastStartKey = nextKey;
            nextKey = page.getEndKey(endKey);
            long appliedMicros = Math.max(range.getComplete().getHighestMicros(), range.getAppliedBoundMicros());
            long toMicros = Math.max(appliedMicros, state.getCurrentMicros(range));
            callback.accept(new Chunk(
                    page.rows(),
                    new LogInterval(range.getIndex(), lossEpoch, fromMicros, toMicros),
                    !page.isTruncated()));
        });
    }
}

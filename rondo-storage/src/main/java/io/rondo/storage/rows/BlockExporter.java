package io.rondo.storage.rows;

import io.rondo.protocol.row.RowBlocks;
import io.rondo.storage.table.LayerBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Implements {@link io.rondo.protocol.host.RowStore#readBlocks} for one event loop. A thread reads the files, and the loop adds its write buffers. */
final class BlockExporter {
    private final RowDatabase database;
    private final RowStoreHost host;
    private final int loopIndex;
    private final WriteBuffers buffers;

    BlockExporter(RowDatabase database, RowStoreHost host, int loopIndex, WriteBuffers buffers) {
        this.database = database;
        this.host = host;
        this.loopIndex = loopIndex;
        this.buffers = buffers;
    }

    void readBlocks(byte[] start, byte[] end, int targetBytes, Consumer<@Nullable RowBlocks> callback) {
        long flushCount = buffers.getFlushCount();
        host.executeScan(() -> {
            RowBlocks blocks = tryReadFiles(start, end, targetBytes);
            host.executeOnLoop(loopIndex, () -> {
                // After a flush, the buffers may have dropped writes that the files lacked.
                boolean isUsable = blocks != null
                        && buffers.getFlushCount() == flushCount
                        && !database.getDamage().intersects(start, blocks.endKey());
                callback.accept(blocks != null && isUsable ? tryAddBuffers(start, blocks, targetBytes) : null);
            });
        });
    }

    private @Nullable RowBlocks tryReadFiles(byte[] start, byte[] end, int targetBytes) {
        try {
            return database.getTables().readBlocks(start, end, targetBytes);
        } catch (IOException _) {
            return null; // The read of rows that follows finds and removes any damage.
        }
    }

    /** Null if a buffer deletes an interval there, or has more than {@code maxBytes}. */
    private @Nullable RowBlocks tryAddBuffers(byte[] start, RowBlocks blocks, int maxBytes) {
        List<byte[]> layers = new ArrayList<>(blocks.layers());
        for (WriteBuffer buffer : buffers.listBuffersSince(buffers.getFlushCount())) {
            if (buffer.getDeletedIntervals().intersects(start, blocks.endKey())) {
                return null;
            }
            LayerBuilder layer = new LayerBuilder(0);
            EntryCursor cursor = buffer.createCursor(start, blocks.endKey(), false);
            EntryArena entries = cursor.getArena();
            while (cursor.advance()) {
                int entry = cursor.getEntry();
                layer.addEntry(entries.getKey(entry), entries.isDeleted(entry) ? null : entries.getValue(entry));
                if (layer.getLength() > maxBytes) {
                    return null;
                }
            }
            layers.addFirst(layer.build());
        }
        return new RowBlocks(blocks.endKey(), layers);
    }
}

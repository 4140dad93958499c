package io.rondo.storage.table;

import static io.rondo.storage.table.ByteCursor.INT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.RowBlocks;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Iterates over the rows of {@link RowBlocks}, whose {@linkplain LayerBuilder layers} are ordered from the newest. For one thread. */
public final class LayerMerge implements AutoCloseable {
    private final Arena arena = Arena.ofConfined();
    private final Queue<Layer> layers = new PriorityQueue<>();
    private final byte[] endKey;
    /** The layer of the current row. It is not in {@link #layers}, so a run of its rows costs one comparison each. */
    private @Nullable Layer current;

    public LayerMerge(RowBlocks blocks) throws IOException {
        endKey = blocks.endKey();
        for (int index = 0; index < blocks.layers().size(); index++) {
            Layer layer = new Layer(
                    index, arena.allocateFrom(JAVA_BYTE, blocks.layers().get(index)));
            if (layer.advance()) {
                layers.add(layer);
            }
        }
    }

    /** Moves to the next row, and returns whether there is one. After the last, it must not be called again. */
    public boolean advance() throws IOException {
        byte[] previousKey = current == null ? null : current.key;
        for (Layer layer = takeNextEntry(); layer != null; layer = takeNextEntry()) {
            if (!Arrays.equals(layer.key, previousKey) && !layer.getEntries().isDeletion()) {
                return true;
            }
            previousKey = layer.key;
        }
        return false;
    }

    public byte[] getKey() {
        return requireNonNull(current).key;
    }

    /** A direct buffer, which is valid until the next {@link #advance}. */
    public ByteBuffer getValue() {
        Layer layer = requireNonNull(current);
        return layer.getEntries().selectValue(layer.blockView);
    }

    private @Nullable Layer takeNextEntry() throws IOException {
        Layer layer = current;
        if (layer == null || !layer.advance()) {
            current = layers.poll();
        } else if (!layers.isEmpty() && layers.element().compareTo(layer) < 0) {
            current = layers.remove();
            layers.add(layer);
        }
        return current;
    }

    @Override
    public void close() {
        arena.close();
    }

    private final class Layer implements Comparable<Layer> {
        private final int age;
        private MemorySegment unreadBytes;
        private MemorySegment decompressionBuffer = MemorySegment.NULL;
        private @Nullable DataCursor entries;
        private ByteBuffer blockView = ByteBuffer.allocate(0);
        private byte[] key = {};

        Layer(int age, MemorySegment bytes) {
            this.age = age;
            unreadBytes = bytes;
        }

        DataCursor getEntries() {
            return requireNonNull(entries);
        }

        boolean advance() throws IOException {
            while (entries == null || !entries.advance()) {
                if (unreadBytes.byteSize() == 0) {
                    return false;
                }
                int length = unreadBytes.get(INT, 0);
                MemorySegment block = Footer.decompressBlock(
                        unreadBytes.asSlice(Integer.BYTES, length + 1L), this::reserveBuffer, Integer.MAX_VALUE);
                unreadBytes = unreadBytes.asSlice(Integer.BYTES + length + 1L);
                entries = DataCursor.ofRows(block);
                blockView = block.asByteBuffer();
            }
            key = entries.getKey();
            return Keys.ORDER.compare(key, endKey) < 0;
        }

        private MemorySegment reserveBuffer(long byteCount, long alignment) {
            if (byteCount > decompressionBuffer.byteSize()) {
                decompressionBuffer =
                        arena.allocate(Math.max(byteCount, 2 * decompressionBuffer.byteSize()), alignment);
            }
            return decompressionBuffer.asSlice(0, byteCount);
        }

        @Override
        public int compareTo(Layer other) {
            int order = Keys.ORDER.compare(key, other.key);
            return order != 0 ? order : Integer.compare(age, other.age);
        }
    }
}
